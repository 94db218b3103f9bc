//! What a relay tells a client about itself, in front of the signed configuration.

/// The query with which a client asks for [`RelayFeatures`].
pub const FEATURES_QUERY: &str = "version=2";

/// Differs from the first byte of a signed configuration.
const VERSION: u8 = 2;
const FORWARDING_FLAG: u8 = 1;

/// The features of a relay. They are not signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayFeatures {
    /// The relay forwards evaluations to the randomness service.
    pub forwards_evaluations: bool,
}

impl RelayFeatures {
    /// Returns the response to a request for the configuration with [`FEATURES_QUERY`].
    pub fn encode_response(self, document: &[u8]) -> Vec<u8> {
        let flags = u8::from(self.forwards_evaluations) * FORWARDING_FLAG;
        [&[VERSION, flags], document].concat()
    }

    /// Returns the features, which a response without [`FEATURES_QUERY`] lacks, and
    /// the signed configuration.
    pub fn split_response(response: &[u8]) -> (Option<Self>, &[u8]) {
        let [VERSION, flags, document @ ..] = response else {
            return (None, response);
        };
        let forwards_evaluations = flags & FORWARDING_FLAG != 0;
        (
            Some(Self {
                forwards_evaluations,
            }),
            document,
        )
    }
}
