//! The client side: from a measurement and its OPRF outputs to a report.

use std::fmt;

use shake::{ExtendableOutput, Shake128, Update, XofReader};
use zeroize::Zeroizing;

use crate::field::{FieldElement, evaluate_polynomial};
use crate::report::{GCM_TAG_SIZE_BYTES, encode_length};
use crate::secret::{derive_key, derive_tag};
use crate::{
    ClientSecret, Epoch, Header, LayerCipher, LayerContext, LayerKey, Layout, Metric, Share, Tag,
    ValueError,
};

/// Size of an OPRF output.
pub const RANDOMNESS_SIZE_BYTES: usize = 64;

/// Returns the OPRF input of the layer at depth `prefix.len()` of a measurement that starts with
/// `prefix`.
pub fn build_oprf_input(
    metric: &Metric,
    epoch: Epoch,
    prefix: &[impl AsRef<str>],
) -> Result<Vec<u8>, ValueError> {
    let mut input = Vec::with_capacity(128);
    input.extend_from_slice(metric.digest());
    input.extend_from_slice(&epoch.number().to_be_bytes());
    for (layer_index, value) in prefix.iter().map(AsRef::as_ref).enumerate() {
        metric.validate_value(layer_index, value)?;
        input.extend_from_slice(&encode_length(value.as_bytes()));
        input.extend_from_slice(value.as_bytes());
    }
    Ok(input)
}

/// Appends a report to `output`. It allocates only if `output` lacks the capacity.
///
/// `layers` has one entry per attribute of the header's metric, outermost first. Each share is the
/// result of [`LayerSecrets::compute_share`] in the client's first report with that tag, and
/// [`Share::ABSENT`] afterwards.
pub fn seal_report<'a>(
    header: &Header,
    layers: impl IntoIterator<Item = (&'a LayerSecrets, Share)>,
    output: &mut Vec<u8>,
) {
    let header = header.encode();
    output.extend_from_slice(&header);
    append_layers(
        &mut LayerContext::from_header(&header),
        &mut layers.into_iter(),
        output,
    );
}

fn append_layers<'a>(
    context: &mut LayerContext,
    layers: &mut impl Iterator<Item = (&'a LayerSecrets, Share)>,
    output: &mut Vec<u8>,
) {
    let Some((secrets, share)) = layers.next() else {
        return;
    };
    let layer_offset = output.len();
    output.extend_from_slice(&secrets.tag.0);
    output.extend_from_slice(secrets.layout.encode_share(&share));
    output.extend_from_slice(&secrets.value_field);
    let aad = context.build_aad(&output[layer_offset..], secrets.layout);
    context.enter_layer(&aad);
    append_layers(context, layers, output);
    output.extend_from_slice(&[0; GCM_TAG_SIZE_BYTES]);
    secrets
        .cipher
        .encrypt_layer(&aad, &mut output[layer_offset..], secrets.layout);
}

/// The polynomial, tag and key schedule of one prefix in one epoch.
///
/// It is the same for every client and report, so it can be cached. It owns about
/// `600 + 16 * threshold + max_bytes` bytes of heap, which are zeroized on drop.
pub struct LayerSecrets {
    tag: Tag,
    cipher: LayerCipher,
    value_field: Zeroizing<Box<[u8]>>,
    layout: Layout,
    coefficients: Zeroizing<Box<[FieldElement]>>,
}

impl LayerSecrets {
    /// Derives the secrets of the layer at `layer_index` (from 0) that contains `value`.
    ///
    /// `parent_tag` is the tag of the previous layer, or [`Tag::ROOT`]. `randomness` is the OPRF
    /// output for [`build_oprf_input`] of the prefix that ends with `value`.
    pub fn derive(
        metric: &Metric,
        epoch: Epoch,
        layer_index: usize,
        parent_tag: Tag,
        value: &str,
        randomness: &[u8; RANDOMNESS_SIZE_BYTES],
    ) -> Result<Self, ValueError> {
        let next_coefficient = expand_randomness(randomness);
        Self::from_coefficients(
            metric,
            epoch,
            layer_index,
            parent_tag,
            value,
            next_coefficient,
        )
    }

    /// Like [`Self::derive`], with the polynomial of `next_coefficient`, constant term first.
    ///
    /// It is for load generators only: its tags differ from those of real clients.
    pub fn from_coefficients(
        metric: &Metric,
        epoch: Epoch,
        layer_index: usize,
        parent_tag: Tag,
        value: &str,
        mut next_coefficient: impl FnMut() -> u128,
    ) -> Result<Self, ValueError> {
        metric.validate_value(layer_index, value)?;
        let value_field = metric.layer_formats()[layer_index].encode_value(value);
        let coefficients =
            (0..metric.threshold()).map(|_| FieldElement::from_integer(next_coefficient()));
        let coefficients = Zeroizing::<Box<[_]>>::new(coefficients.collect());
        Ok(Self {
            tag: derive_tag(metric, epoch, parent_tag, coefficients[0], value.as_bytes()),
            cipher: LayerCipher::new(&derive_key(coefficients[0])),
            value_field: Zeroizing::new(value_field.expect("the value is valid")),
            layout: metric.layout(),
            coefficients,
        })
    }

    /// Returns the layer's tag.
    #[inline]
    pub fn tag(&self) -> Tag {
        self.tag
    }

    /// Returns the layer's key, which a server recovers at the threshold.
    pub fn derive_key(&self) -> LayerKey {
        derive_key(self.coefficients[0])
    }

    /// Returns the only share that the client with `client_secret` has for this tag.
    pub fn compute_share(&self, client_secret: &ClientSecret) -> Share {
        let x = client_secret.derive_x(self.tag, self.layout);
        Share::from_point(x, evaluate_polynomial(&self.coefficients, x))
    }
}

impl fmt::Debug for LayerSecrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LayerSecrets(..)")
    }
}

fn expand_randomness(randomness: &[u8; RANDOMNESS_SIZE_BYTES]) -> impl FnMut() -> u128 {
    let mut hasher = Shake128::default();
    hasher.update(b"asterism-v1 polynomial");
    hasher.update(randomness);
    let mut stream = hasher.finalize_xof();
    let mut bytes = Zeroizing::new([0; 16]);
    move || {
        stream.read(&mut *bytes);
        u128::from_be_bytes(*bytes)
    }
}
