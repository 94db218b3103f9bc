//! Compares every view of the results with the plaintext, for random combinations of versions, filters,
//! constant attributes, hidden rows, marks and signed numbers. Each figure must equal the truth or
//! contain it. The commands run against an operator listener whose rows are in memory.

#[allow(dead_code, reason = "the tests of asterism-query use the rest")]
#[path = "../../../query/tests/api/fixture.rs"]
mod fixture;
#[allow(dead_code, reason = "the tests of asterism-query use the rest")]
#[path = "../../../query/tests/api/memory_cluster.rs"]
mod memory_cluster;

mod api;
mod claims;
mod commands;
mod hiding;
mod model;
mod settings;

use std::collections::BTreeMap;
use std::ops::Range;

use rand::prelude::*;

use self::fixture::Fixture;
use self::model::{Model, Query};

const QUERY_COUNT: usize = 12;
/// A command is a process, so only some queries use them.
const COMMAND_QUERY_COUNT: usize = 2;

/// One query of one model.
struct Case<'a> {
    fixture: &'a Fixture,
    model: &'a Model,
    query: Query,
    /// How often each kind of figure was checked.
    coverage: &'a mut BTreeMap<&'static str, usize>,
}

impl Case<'_> {
    fn record_check(&mut self, kind: &'static str, is_checked: bool) {
        *self.coverage.entry(kind).or_default() += usize::from(is_checked);
    }
}

async fn check_seeds(seeds: Range<u64>) {
    let mut coverage = BTreeMap::new();
    for seed in seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let model = Model::generate(&mut rng);
        let fixture = Fixture::start().await;
        model.publish_results(&fixture.cluster);
        commands::write_cluster_file(&fixture);
        for index in 0..QUERY_COUNT {
            let query = model.draw_query(&mut rng);
            println!("seed={seed} {query:?}");
            let mut case = Case {
                fixture: &fixture,
                model: &model,
                query,
                coverage: &mut coverage,
            };
            case.check_api().await;
            // A command waits 5 s for a confirmed response.
            if index < COMMAND_QUERY_COUNT && !model.is_unconfirmed() {
                case.check_commands().await;
            }
        }
    }
    assert!(coverage.values().all(|&count| count >= 3), "{coverage:?}");
}

#[tokio::test]
async fn every_view_contains_the_plaintext_figure() {
    check_seeds(0..60).await;
}

#[tokio::test]
#[ignore = "takes minutes"]
async fn every_view_contains_the_plaintext_figure_for_many_seeds() {
    check_seeds(60..1000).await;
}
