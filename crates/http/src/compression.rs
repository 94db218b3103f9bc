//! gzip for a document that many clients fetch. Every client gets the same bytes, and no `ETag`.

use std::io::Read;
use std::sync::OnceLock;

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::GzEncoder;
use hyper::header::{self, HeaderValue};

use crate::response_memory::SharedBuffer;
use crate::{Response, build_response};

/// The content coding of a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentCoding {
    /// No compression.
    Identity,
    /// RFC 1952.
    Gzip,
}

impl ContentCoding {
    /// Selects gzip if the value of an `Accept-Encoding` header names it with a weight above 0.
    pub fn negotiate(accept_encoding: Option<&[u8]>) -> Self {
        let is_gzip = |entry: &str| {
            let (name, weight) = entry.split_once(';').unwrap_or((entry, "q=1"));
            name.trim().eq_ignore_ascii_case("gzip") && weight.contains(|c| matches!(c, '1'..='9'))
        };
        let entries = accept_encoding.and_then(|value| str::from_utf8(value).ok());
        match entries.unwrap_or_default().split(',').any(is_gzip) {
            true => Self::Gzip,
            false => Self::Identity,
        }
    }
}

/// A JSON document that is compressed at most once.
#[derive(Debug)]
pub struct CompressibleJson {
    json: Bytes,
    gzip: OnceLock<Bytes>,
}

impl From<Vec<u8>> for CompressibleJson {
    fn from(json: Vec<u8>) -> Self {
        Self {
            json: json.into(),
            gzip: OnceLock::new(),
        }
    }
}

impl CompressibleJson {
    /// Returns a 200 response.
    pub fn to_response(&self, coding: ContentCoding) -> Response {
        let body = match coding {
            ContentCoding::Identity => &self.json,
            ContentCoding::Gzip => self.gzip.get_or_init(|| compress_bytes(&self.json)),
        };
        let mut response = build_response("application/json", body.clone());
        response.extensions_mut().insert(SharedBuffer);
        let headers = response.headers_mut();
        headers.insert(header::VARY, HeaderValue::from_static("accept-encoding"));
        if coding == ContentCoding::Gzip {
            headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
        }
        response
    }
}

fn compress_bytes(input: &[u8]) -> Bytes {
    let mut output = Vec::new();
    GzEncoder::new(input, Compression::default())
        .read_to_end(&mut output)
        .expect("reading from a slice cannot fail");
    output.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gzip_is_selected_only_with_a_positive_weight() {
        for (value, expected) in [
            ("gzip, deflate, br, zstd", ContentCoding::Gzip),
            ("br;q=1, GZIP ; q=0.05", ContentCoding::Gzip),
            ("gzip;q=0.000, br", ContentCoding::Identity),
            ("br", ContentCoding::Identity),
        ] {
            let coding = ContentCoding::negotiate(Some(value.as_bytes()));
            assert_eq!(coding, expected, "{value}");
        }
        assert_eq!(ContentCoding::negotiate(None), ContentCoding::Identity);
    }
}
