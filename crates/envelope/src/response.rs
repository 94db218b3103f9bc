//! A relay's response to a request for the configuration.
//!
//! The list of metric IDs is the only part of a document that grows with the cluster. A response of
//! version 3 has it or only its [`ListSummary`]. It belongs to the default schedule's document.

use asterism_protocol::{append_to_batch, parse_batch};

use crate::configuration::SignedParts;
use crate::reader::take_array;
use crate::{ConfigurationError, EpochConfiguration, ListSummary, VerificationKey};

/// The query of clients of release 0.3, which adds [`RelayFeatures`] to the document.
pub const FEATURES_QUERY: &str = "version=2";
/// The query with which a session starts. The response may have only the summary of the metric list.
pub const SUMMARY_QUERY: &str = "version=3";
/// Like [`SUMMARY_QUERY`], for a client that lacks the summarized list.
pub const FULL_LIST_QUERY: &str = "version=3&metric_list=full";

/// Both differ from the first byte of a signed document.
const FEATURES_VERSION: u8 = 2;
const SUMMARY_VERSION: u8 = 3;
const FORWARDING_FLAG: u8 = 1;
const SUMMARY_FLAG: u8 = 2;
/// A list up to this size costs less than a client's second request would.
const MAX_INLINE_LIST_BYTES: usize = 256;

/// The features of a relay. They are not signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayFeatures {
    /// The relay forwards evaluations to the randomness service.
    pub forwards_evaluations: bool,
}

impl RelayFeatures {
    /// Returns the response to a request for the configuration with [`FEATURES_QUERY`].
    pub fn encode_response(self, document: &[u8]) -> Vec<u8> {
        [&[FEATURES_VERSION, self.encode_flags()], document].concat()
    }

    /// Returns the features, which a response without [`FEATURES_QUERY`] lacks, and
    /// the signed configuration.
    pub fn split_response(response: &[u8]) -> (Option<Self>, &[u8]) {
        match response {
            [FEATURES_VERSION, flags, document @ ..] => (Some(Self::from_flags(*flags)), document),
            _ => (None, response),
        }
    }

    fn encode_flags(self) -> u8 {
        u8::from(self.forwards_evaluations) * FORWARDING_FLAG
    }

    fn from_flags(flags: u8) -> Self {
        Self {
            forwards_evaluations: flags & FORWARDING_FLAG != 0,
        }
    }
}

/// A relay's signed documents, from which it answers each query without hashing the metric list.
#[derive(Debug)]
pub struct ServedDocuments {
    default_document: Vec<u8>,
    /// The responses of version 3, without the relay's flags.
    full_response: Vec<u8>,
    summary_response: Option<Vec<u8>>,
}

impl ServedDocuments {
    /// Takes one document per schedule, starting with that of the default schedule.
    pub fn new(documents: &[impl AsRef<[u8]>]) -> Result<Self, ConfigurationError> {
        let parts = (documents.iter()).map(|document| SignedParts::parse(document.as_ref()));
        let parts = parts.collect::<Result<Vec<_>, _>>()?;
        let list = parts.first().ok_or(ConfigurationError::Malformed)?.list;
        if parts[1..].iter().any(|other| !other.list.is_empty()) {
            return Err(ConfigurationError::Malformed);
        }
        let encode_response = |flags, tail: &[u8]| {
            let mut heads = Vec::new();
            for (index, &document) in parts.iter().enumerate() {
                let document = match flags {
                    SUMMARY_FLAG if index == 0 => document.select_summary_signatures(),
                    _ => document,
                };
                append_to_batch(&mut heads, &document.encode_head());
            }
            let mut response = vec![SUMMARY_VERSION, flags];
            append_to_batch(&mut response, &heads);
            response.extend_from_slice(tail);
            response
        };
        Ok(Self {
            default_document: documents[0].as_ref().into(),
            full_response: encode_response(0, list),
            summary_response: (list.len() > MAX_INLINE_LIST_BYTES)
                .then(|| encode_response(SUMMARY_FLAG, &ListSummary::compute(list).encode())),
        })
    }

    /// Returns the body for a request with `query`.
    pub fn encode_response(&self, query: Option<&str>, features: RelayFeatures) -> Vec<u8> {
        let mut response = match (query, &self.summary_response) {
            (Some(SUMMARY_QUERY), Some(response)) => response.clone(),
            (Some(SUMMARY_QUERY | FULL_LIST_QUERY), _) => self.full_response.clone(),
            (Some(FEATURES_QUERY), _) => return features.encode_response(&self.default_document),
            _ => return self.default_document.clone(),
        };
        response[1] |= features.encode_flags();
        response
    }
}

/// A relay's response to any query, before its verification.
#[derive(Debug)]
pub struct ConfigurationResponse<'a> {
    /// The defaults, if the response is a document alone.
    pub features: RelayFeatures,
    /// One per schedule, starting with that of the default schedule. It is not empty.
    pub documents: Vec<SignedDocument<'a>>,
}

/// One schedule's document in a [`ConfigurationResponse`].
#[derive(Clone, Copy, Debug)]
pub struct SignedDocument<'a> {
    parts: SignedParts<'a>,
    /// Replaces the list of `parts`.
    summary: Option<ListSummary>,
}

impl<'a> ConfigurationResponse<'a> {
    /// Splits `response` into its documents.
    pub fn parse(response: &'a [u8]) -> Result<Self, ConfigurationError> {
        let [SUMMARY_VERSION, flags, ref rest @ ..] = *response else {
            let (features, document) = RelayFeatures::split_response(response);
            return Ok(Self {
                features: features.unwrap_or_default(),
                documents: vec![SignedDocument {
                    parts: SignedParts::parse(document)?,
                    summary: None,
                }],
            });
        };
        let (heads, list, summary) =
            split_tail(rest, flags & SUMMARY_FLAG != 0).ok_or(ConfigurationError::Malformed)?;
        let heads = parse_batch(heads).map_err(|_| ConfigurationError::Malformed)?;
        let documents = heads
            .enumerate()
            .map(|(index, head)| match SignedParts::parse(head)? {
                parts @ SignedParts { list: [], .. } if index > 0 => Ok(SignedDocument {
                    parts,
                    summary: None,
                }),
                parts @ SignedParts { list: [], .. } => Ok(SignedDocument {
                    parts: SignedParts { list, ..parts },
                    summary,
                }),
                _ => Err(ConfigurationError::Malformed),
            });
        Ok(Self {
            features: RelayFeatures::from_flags(flags),
            documents: documents.collect::<Result<_, _>>()?,
        })
    }
}

/// Returns the heads, and either the list or its summary.
fn split_tail(mut bytes: &[u8], has_summary: bool) -> Option<(&[u8], &[u8], Option<ListSummary>)> {
    let heads_size_bytes = u16::from_be_bytes(take_array(&mut bytes)?);
    let (heads, tail) = bytes.split_at_checked(heads_size_bytes.into())?;
    match has_summary {
        _ if heads.is_empty() => None,
        true => Some((heads, &[], Some(ListSummary::decode(tail)?))),
        false => Some((heads, tail, None)),
    }
}

impl SignedDocument<'_> {
    /// Returns whether the response has the metric list. Otherwise both sets of IDs in the
    /// [`EpochConfiguration`] are empty.
    pub fn has_list(&self) -> bool {
        self.summary.is_none()
    }

    /// Returns the summary of the metric list. [`Self::verify`] covers it.
    pub fn get_summary(&self) -> ListSummary {
        (self.summary).unwrap_or_else(|| ListSummary::compute(self.parts.list))
    }

    /// Parses the document if one of its signatures is by `key`.
    pub fn verify(&self, key: &VerificationKey) -> Result<EpochConfiguration, ConfigurationError> {
        self.parts.verify_signatures(key, self.summary)?;
        self.parse_unverified()
    }

    /// Parses the document, for a caller that has no key or trusts the relay.
    pub fn parse_unverified(&self) -> Result<EpochConfiguration, ConfigurationError> {
        self.parts.decode_content()
    }
}
