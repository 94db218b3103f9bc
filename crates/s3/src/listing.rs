//! `ListObjectsV2`, for callers that take an empty listing as proof that an object does not exist.
//!
//! The listing of `object_store` cannot serve them. It reads any XML or HTML page with status 200 as
//! an empty listing, drops the final slash of a directory marker, and fails on a key such as `a//b`.

use anyhow::{Context, Result, bail, ensure};
use object_store::client::HttpClient;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;

use crate::S3Connection;

/// The characters that a signed query must encode.
const QUERY_ENCODE_SET: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');

/// Lists the keys of a bucket exactly as the store names them.
pub struct BucketLister {
    connection: S3Connection,
    client: HttpClient,
}

/// One response of a listing.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ListingPage {
    /// The objects.
    #[serde(default)]
    pub contents: Vec<ListedObject>,
    /// Present unless this is the last page.
    pub next_continuation_token: Option<String>,
    #[serde(default)]
    is_truncated: bool,
}

/// An object in a [`ListingPage`].
#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ListedObject {
    /// The whole key, with the configuration's prefix.
    pub key: String,
    /// The size of its content.
    #[serde(rename = "Size")]
    pub size_bytes: u64,
}

/// Only this root element is accepted.
#[derive(Deserialize)]
enum Document {
    ListBucketResult(ListingPage),
}

impl BucketLister {
    /// Sends no request.
    pub fn new(connection: S3Connection) -> Result<Self> {
        let client = connection.create_http_client()?;
        Ok(Self { connection, client })
    }

    /// Returns the connection that signs the requests.
    pub fn connection(&self) -> &S3Connection {
        &self.connection
    }

    /// Sends one request for the keys that start with `prefix` and are above `start_after`.
    pub async fn fetch_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        continuation_token: Option<&str>,
    ) -> Result<ListingPage> {
        let parameters = [
            ("continuation-token", continuation_token),
            ("list-type", Some("2")),
            ("prefix", Some(prefix)),
            ("start-after", start_after),
        ];
        let parameters = parameters.into_iter().filter_map(|(name, value)| {
            let value = utf8_percent_encode(value?, QUERY_ENCODE_SET);
            Some(format!("{name}={value}"))
        });
        let query = format!("?{}", Vec::from_iter(parameters).join("&"));
        let request = (self.connection).send_request(&self.client, http::Method::GET, &query, "");
        let response = request.await?;
        let (status, body) = (response.status(), response.into_body().bytes().await?);
        let body = String::from_utf8_lossy(&body);
        if !status.is_success() {
            let code = crate::format_error_code(&body);
            bail!("the listing of {prefix} has status {status}{code}");
        }
        parse_page(&body).with_context(|| format!("the listing of {prefix} is invalid"))
    }
}

fn parse_page(body: &str) -> Result<ListingPage> {
    let Document::ListBucketResult(mut page) = quick_xml::de::from_str(body)?;
    // Some stores send an empty element on the last page.
    (page.next_continuation_token).take_if(|token| token.is_empty());
    ensure!(
        !page.is_truncated || page.next_continuation_token.is_some(),
        "IsTruncated is true, expected a NextContinuationToken"
    );
    Ok(page)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_keeps_its_keys_unchanged() {
        let body = r#"<?xml version="1.0" encoding="UTF-8"?>
            <ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
              <Contents><Key>a &amp; b//c/</Key><Size>0</Size></Contents>
              <IsTruncated>false</IsTruncated><NextContinuationToken/>
              <Contents><Key>d</Key><ETag>"0"</ETag><Size>7</Size></Contents>
            </ListBucketResult>"#;
        let page = parse_page(body).unwrap();
        let objects = page.contents.iter().map(|own| (&*own.key, own.size_bytes));
        assert_eq!(Vec::from_iter(objects), [("a & b//c/", 0), ("d", 7)]);
        assert_eq!(page.next_continuation_token, None);
    }

    #[test]
    fn other_document_is_no_empty_listing() {
        for body in [
            "",
            "ok",
            "<html><body>Maintenance</body></html>",
            "<Error><Code>InternalError</Code></Error>",
            "<ListBucketResult>",
            "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        ] {
            assert!(parse_page(body).is_err(), "{body}");
        }
    }
}
