//! Seals reports from editable fields, so that tests can build those that no conforming client sends.

use asterism_protocol::{
    ClientSecret, Epoch, Header, LayerSecrets, Metric, Share, Slot, Tag, build_oprf_input,
};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rand::RngExt;
use rand::rngs::StdRng;
use sha2::{Digest, Sha256, Sha512};

pub const EPOCH: Epoch = Epoch::new(2974);

#[derive(Clone)]
pub struct PlainLayer {
    pub tag: Tag,
    pub key: [u8; 16],
    pub share: Share,
    pub padded_value: Vec<u8>,
    pub has_corrupt_ciphertext: bool,
}

/// Returns the layers of the first report of `values` by `client`, each with a share.
pub fn build_layers(metric: &Metric, client: u64, values: &[impl AsRef<str>]) -> Vec<PlainLayer> {
    let client_secret = ClientSecret::new(&Sha256::digest(client.to_le_bytes()).into());
    let mut parent_tag = Tag::ROOT;
    let mut layers = Vec::new();
    for (layer_index, value) in values.iter().map(AsRef::as_ref).enumerate() {
        let randomness =
            Sha512::digest(build_oprf_input(metric, EPOCH, &values[..=layer_index]).unwrap());
        let secrets = LayerSecrets::derive(
            metric,
            EPOCH,
            layer_index,
            parent_tag,
            value,
            &randomness.into(),
        )
        .unwrap();
        parent_tag = secrets.tag();
        layers.push(PlainLayer {
            tag: secrets.tag(),
            key: secrets.derive_key().0,
            share: secrets.compute_share(&client_secret),
            padded_value: pad_value(value, metric.attributes()[layer_index].max_bytes),
            has_corrupt_ciphertext: false,
        });
    }
    layers
}

pub fn pad_value(value: impl AsRef<[u8]>, max_bytes: u16) -> Vec<u8> {
    let value = value.as_ref();
    let mut padded = [&(value.len() as u16).to_be_bytes(), value].concat();
    padded.resize(2 + usize::from(max_bytes), 0);
    padded
}

/// Returns a report with a random slot and nonce.
pub fn seal_layers(metric: &Metric, layers: &[PlainLayer], rng: &mut StdRng) -> Vec<u8> {
    let slot = Slot([0, 1, 167, 191, 192, u16::MAX][rng.random_range(0..6)]);
    let header = Header {
        metric_id: metric.id(),
        epoch: EPOCH,
        slot,
        nonce: rng.random(),
    };
    [
        &header.encode()[..],
        &encrypt_layers(&header, Tag::ROOT, &[0; 16], layers),
    ]
    .concat()
}

fn encrypt_layers(
    header: &Header,
    parent_tag: Tag,
    parent_digest: &[u8],
    layers: &[PlainLayer],
) -> Vec<u8> {
    let Some((layer, inner_layers)) = layers.split_first() else {
        return Vec::new();
    };
    let digest = &Sha256::new_with_prefix(parent_digest)
        .chain_update(layer.share.0)
        .finalize()[..16];
    let aad = [&header.encode()[..], &parent_tag.0, &layer.tag.0, digest].concat();
    let mut body = layer.padded_value.clone();
    body.extend(encrypt_layers(header, layer.tag, digest, inner_layers));
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &layer.key).unwrap())
        .seal_in_place_append_tag(
            Nonce::assume_unique_for_key(header.nonce),
            Aad::from(aad),
            &mut body,
        )
        .unwrap();
    body[0] ^= u8::from(layer.has_corrupt_ciphertext);
    [&layer.tag.0[..], &layer.share.0, &body].concat()
}
