//! Turns a batch of envelopes into a batch of reports.

use asterism_envelope::{ENCAPSULATED_KEY_SIZE_BYTES, build_envelope_info, parse_plaintext};
use asterism_hpke::{Aead, Context, Receiver};
use asterism_protocol::{Epoch, Header};
use tokio::task::yield_now;

/// A batch yields to the other connections of its thread after this many envelopes, which share one
/// field inversion.
const ENVELOPES_PER_TIME_SLICE: usize = 128;

/// The key of one epoch.
pub(crate) struct EnvelopeOpener {
    receiver: Receiver,
}

#[derive(Default)]
pub(crate) struct OpenedEnvelopes {
    /// A batch of the reports that belong to a carried epoch.
    pub reports: Vec<u8>,
    pub padding_count: usize,
    pub invalid_count: usize,
}

impl EnvelopeOpener {
    pub fn derive(epoch: Epoch, key_material: &[u8]) -> Self {
        let receiver = Receiver::derive(key_material, Aead::Aes128Gcm, &build_envelope_info(epoch));
        Self { receiver }
    }

    pub async fn open_envelopes(
        &self,
        envelopes: &[&[u8]],
        carried_epochs: &[Epoch],
    ) -> OpenedEnvelopes {
        let mut opened = OpenedEnvelopes::default();
        let size_bytes = envelopes.iter().map(|envelope| envelope.len()).sum();
        opened.reports.reserve(size_bytes);
        for chunk in envelopes.chunks(ENVELOPES_PER_TIME_SLICE) {
            let (encapsulated_keys, ciphertexts): (Vec<[u8; _]>, Vec<_>) = chunk
                .iter()
                .filter_map(|envelope| envelope.split_first_chunk::<ENCAPSULATED_KEY_SIZE_BYTES>())
                .unzip();
            opened.invalid_count += chunk.len() - ciphertexts.len();
            let contexts = self.receiver.decapsulate_keys(&encapsulated_keys);
            for (context, ciphertext) in contexts.iter().zip(ciphertexts) {
                self.append_report(context, ciphertext, carried_epochs, &mut opened);
            }
            yield_now().await;
        }
        opened
    }

    /// A plaintext starts with the report as a batch frames it, so it is decrypted in the batch.
    fn append_report(
        &self,
        context: &Context,
        ciphertext: &[u8],
        carried_epochs: &[Epoch],
        opened: &mut OpenedEnvelopes,
    ) {
        let mut end_offset = opened.reports.len();
        let result = (self.receiver).open_message(context, &[], ciphertext, &mut opened.reports);
        let report = result.map(|_| parse_plaintext(&opened.reports[end_offset..]));
        match report {
            Ok(Ok([])) => opened.padding_count += 1,
            Ok(Ok(report))
                if Header::parse(report)
                    .is_ok_and(|header| carried_epochs.contains(&header.epoch)) =>
            {
                end_offset += size_of::<u16>() + report.len();
            }
            _ => opened.invalid_count += 1,
        }
        opened.reports.truncate(end_offset);
    }
}
