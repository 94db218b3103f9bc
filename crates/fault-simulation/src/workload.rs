//! Conforming clients with small populations, so that many values end near their threshold.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use asterism_protocol::{
    Attribute, ClientSecret, Epoch, Header, LayerCipher, LayerSecrets, Metric, NamedSchedule,
    Share, Slot, Tag, seal_report,
};
use asterism_shard::RowNumber;
use rand::{RngExt, rngs::StdRng};

/// The threshold and depth of each metric. The deepest has the most layers that the protocol allows.
const METRIC_SHAPES: [(u16, usize); 3] = [(50, 2), (4, 4), (2, 16)];
pub(crate) const DEEPEST_METRIC_INDEX: usize = 2;

/// A metric index and a prefix of values.
pub(crate) type RowKey = (usize, Vec<String>);

pub(crate) struct Workload {
    pub metrics: Vec<Metric>,
    secrets: BTreeMap<(Epoch, RowKey), Rc<LayerSecrets>>,
    shared_tags: BTreeSet<(u32, Tag)>,
    /// The collectors' key cache, by the generation of the epoch and the tag.
    pub revealed_keys: BTreeMap<(u32, Tag), CachedKey>,
}

pub(crate) struct CachedKey {
    pub cipher: LayerCipher,
    pub row: RowNumber,
    pub value: Vec<u8>,
}

pub(crate) struct Report {
    pub epoch: Epoch,
    pub metric_index: usize,
    pub values: Vec<String>,
    /// For each layer, whether this is the client's first report with that prefix.
    pub has_shares: Vec<bool>,
    #[cfg(test)]
    pub slot: Slot,
    pub bytes: Vec<u8>,
}

pub(crate) fn get_threshold(metric_index: usize) -> u64 {
    METRIC_SHAPES[metric_index].0.into()
}

impl Workload {
    /// The metrics with many reports take the named schedules. The deepest has the default one.
    pub fn new(named_schedules: &[NamedSchedule]) -> Self {
        let create_metric = |(threshold, depth)| {
            let attributes =
                (0..depth).map(|index| Attribute::new(format!("attribute_{index}"), 8));
            Metric::new(format!("metric_{depth}"), threshold, attributes.collect())
                .expect("the shapes are valid")
        };
        let mut metrics = Vec::from(METRIC_SHAPES.map(create_metric));
        for (metric, schedule) in metrics.iter_mut().zip(named_schedules.iter().rev()) {
            // The cluster refuses the same first attribute on two schedules.
            let mut attributes = metric.attributes().to_vec();
            attributes[0].name.clone_from(&schedule.name);
            *metric = Metric::new(metric.name(), metric.threshold(), attributes)
                .and_then(|metric| metric.with_schedule(&schedule.name))
                .expect("the name is valid");
        }
        Self {
            metrics,
            secrets: BTreeMap::new(),
            shared_tags: BTreeSet::new(),
            revealed_keys: BTreeMap::new(),
        }
    }

    /// Returns a report of a random client, with geometrically distributed values.
    pub fn generate_report(&mut self, epoch: Epoch, rng: &mut StdRng) -> Report {
        let metric_index = match epoch.schedule_id().number() {
            0 => rng.random_range(0..DEEPEST_METRIC_INDEX),
            id => DEEPEST_METRIC_INDEX - usize::from(id),
        };
        let values = (0..METRIC_SHAPES[metric_index].1)
            .map(|_| rng.random::<u16>().trailing_zeros().to_string())
            .collect();
        self.seal_measurement(epoch, rng.random_range(0..600), (metric_index, values), rng)
    }

    pub fn seal_measurement(
        &mut self,
        epoch: Epoch,
        client: u32,
        (metric_index, values): RowKey,
        rng: &mut StdRng,
    ) -> Report {
        let metric = &self.metrics[metric_index];
        let mut secret = [0; 32];
        secret[..4].copy_from_slice(&client.to_le_bytes());
        let client_secret = ClientSecret::new(&secret);
        let mut layers: Vec<(Rc<LayerSecrets>, Share)> = Vec::new();
        for (index, value) in values.iter().enumerate() {
            let parent_tag = layers
                .last()
                .map_or(Tag::ROOT, |(secrets, _)| secrets.tag());
            let secrets = self
                .secrets
                .entry((epoch, (metric_index, values[..=index].to_vec())))
                .or_insert_with(|| {
                    let secrets = LayerSecrets::derive(
                        metric,
                        epoch,
                        index,
                        parent_tag,
                        value,
                        &rng.random(),
                    );
                    Rc::new(secrets.expect("every value fits max_bytes"))
                });
            let is_first = self.shared_tags.insert((client, secrets.tag()));
            layers.push((
                secrets.clone(),
                if is_first {
                    secrets.compute_share(&client_secret)
                } else {
                    Share::ABSENT
                },
            ));
        }
        let header = Header {
            metric_id: metric.id(),
            epoch,
            slot: Slot(rng.random_range(0..3)),
            nonce: rng.random(),
        };
        let mut bytes = Vec::new();
        seal_report(
            &header,
            layers.iter().map(|(secrets, share)| (&**secrets, *share)),
            &mut bytes,
        );
        let has_shares = layers.iter().map(|(_, share)| share.is_present()).collect();
        Report {
            epoch,
            metric_index,
            values,
            has_shares,
            #[cfg(test)]
            slot: header.slot,
            bytes,
        }
    }
}
