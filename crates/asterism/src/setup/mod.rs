//! The cluster directory: configurations, certificates, tokens and `cluster.json`.

pub mod authority;
mod cluster;
mod config_file;
mod endpoint;
mod exchange;
mod forwarding;
mod gateways;
pub mod layout;
mod log_move;
mod node;
mod node_urls;
mod options;
mod party;
mod randomness;
pub mod recovery_key;
mod relay;
mod relay_zones;
mod replicas;
mod report_log;
pub mod signing_keys;
mod submit_store;
pub mod tokens;

pub use cluster::{create_cluster, save_cluster_file};
pub use config_file::{retire_config, set_config_section};
pub use endpoint::{Endpoint, Host, PORT_COUNT, PortAllocator, allocate_added_endpoint};
pub use forwarding::{
    disable_forwarding, enable_forwarding, initialize_forwarding, update_forwarding,
};
pub use gateways::{Gateways, publish_gateways};
pub use log_move::finish_log_move;
pub use node::{NodePlan, NodeRole, NodeTemplate};
pub use node_urls::remove_node_urls;
pub use options::{ClusterOptions, ScheduleArgument, ScheduleOptions};
pub use party::{Party, print_copy_instruction};
pub use randomness::{RandomnessService, create_randomness_service};
pub use relay::RelayService;
pub use replicas::{add_replica, add_service_schedule, remove_replica};
pub use report_log::{BucketOptions, LogLocation};
pub use submit_store::SubmitStore;
