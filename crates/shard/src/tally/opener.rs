//! Opens and counts the layers of revealed groups.

use asterism_protocol::{LayerCipher, LayerContext, LayerKey, split_record};
use asterism_storage::Result;

use crate::layer_message::UnopenedLayer;
use crate::message::Counts;
use crate::routing::Router;
use crate::rows::RowTable;
use crate::shard::ShardState;

/// Collectors open the layers of popular groups, so a shard mostly needs its newest keys.
const CACHED_CIPHER_COUNT: usize = 256;

pub(super) struct LayerOpener {
    router: Router,
    /// Direct-mapped cache of key schedules, with their row indexes.
    ciphers: Vec<Option<(usize, LayerCipher)>>,
}

impl LayerOpener {
    pub fn new(router: Router) -> Self {
        Self {
            router,
            ciphers: (0..CACHED_CIPHER_COUNT).map(|_| None).collect(),
        }
    }

    /// Decrypts `record` in place. If it is valid, counts it and forwards the layer inside it.
    /// `opened` is the result of an earlier decryption of `record`, if there was one.
    pub fn count_record(
        &mut self,
        record: &mut [u8],
        opened: Option<(LayerContext, &[u8])>,
        row_index: usize,
        rows: &mut RowTable,
        state: &mut ShardState,
    ) -> Result<()> {
        let definition = rows.read_definition(row_index)?;
        let row = definition.parse();
        let (mut context, layer) =
            split_record(record).expect("the layer's size was checked on arrival");

        let formats = state.metrics[row.group.metric_index as usize].layer_formats();
        let format = &formats[usize::from(row.group.layer_index)];
        let counts = Counts::from_layer(format.layout().has_share(layer));
        let is_first_layer = row.group.layer_index == 0;
        let opened = opened.or_else(|| {
            let cached = &mut self.ciphers[row_index % CACHED_CIPHER_COUNT];
            cached.take_if(|(cached_index, _)| *cached_index != row_index);
            let (_, cipher) =
                cached.get_or_insert_with(|| (row_index, LayerCipher::new(&LayerKey(*row.key))));
            let inner_layer = cipher
                .open_layer(&mut context, layer, row.value, format)
                .ok()?;
            Some((context, &*inner_layer))
        });
        let Some((context, inner_layer)) = opened else {
            state.counters.invalid_layers += 1;
            if is_first_layer {
                state.counters.invalid += 1;
                state.uncounted_reports.add_invalid(row.group.metric_index);
            }
            return Ok(());
        };
        if !inner_layer.is_empty() {
            let inner = UnopenedLayer {
                metric_index: row.group.metric_index,
                layout: format.layout(),
                layer_index: row.group.layer_index + 1,
                prefix: row.encoded_values,
                context: &context,
                layer: inner_layer,
            };
            let destination =
                self.router
                    .select_group_shard(&inner.get_group(), inner.prefix, &state.metrics);
            inner.write_message(&mut state.channels.get_output(destination).layers);
        }
        state.counters.counted += u64::from(is_first_layer);
        rows.add_counts(row_index, counts)
    }
}
