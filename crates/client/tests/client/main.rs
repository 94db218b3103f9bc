//! The client rules of the protocol, checked on the reports that reach a mock collector.

mod binding_scenarios;
mod bulk;
mod delivery;
mod epochs;
mod flushes;
mod forwarding;
mod hanging_replicas;
mod held_reports;
mod measurement_loss;
mod metric_list;
mod mock;
mod mock_relays;
mod named_schedules;
mod oblivious;
mod opt_out;
mod periods;
mod persistence;
mod private_sample;
mod random_use;
mod recording;
mod scenarios;
mod schedules;
mod sessions;
mod single_values;
mod slow_uplinks;
mod uploads;
