//! Removes the URLs of former nodes from `cluster.json` and from the relays.
//!
//! The operator may have replaced a node's URLs by any others, such as a public name or a load
//! balancer. So a URL is removed only if it is known to be that of a former node, and of no other.

use std::collections::HashSet;
use std::path::Path;

use anyhow::Result;
use asterism_cluster_api::{Member, NodeId};
use asterism_deployment::ClusterFile;
use asterism_http::upstream::build_url;

use super::authority::CertificateSummary;
use super::node::OPERATOR_PORT_OFFSET;
use super::{Host, NodePlan, layout, publish_gateways, save_cluster_file};
use crate::config::Config;
use crate::files::Transaction;
use crate::input::read_toml;
use crate::terminal::print_line;

type Addresses = HashSet<(Host, u16)>;

/// `members` may or may not still include `removed_nodes`.
pub fn remove_node_urls(
    directory: &Path,
    removed_nodes: &[NodeId],
    members: &[&Member],
) -> Result<()> {
    if removed_nodes.is_empty() {
        return Ok(());
    }
    let (mut removed_addresses, mut kept_addresses) = (Addresses::new(), Addresses::new());
    for &id in (members.iter().map(|member| &member.id)).chain(removed_nodes) {
        let member = members.iter().copied().find(|member| member.id == id);
        let addresses = list_addresses(directory, id, member);
        match removed_nodes.contains(&id) {
            true => removed_addresses.extend(addresses),
            false => kept_addresses.extend(addresses),
        }
    }
    let transaction = Transaction::begin(directory)?;
    let mut file = ClusterFile::load(directory)?;
    let (mut removed_urls, mut unknown_urls) = (Vec::new(), Vec::new());
    let is_kept = |url: &str| contains_url(&kept_addresses, url);
    let is_removed = |url: &str| contains_url(&removed_addresses, url) && !is_kept(url);
    for urls in [&mut file.collector_urls, &mut file.operator_urls] {
        // Neither a relay nor a command starts with an empty list.
        if !urls.iter().all(|url| is_removed(url)) {
            removed_urls.extend(urls.extract_if(.., |url| is_removed(url)));
        }
        unknown_urls.extend(urls.iter().filter(|url| !is_kept(url)).cloned());
    }
    if !removed_urls.is_empty() {
        save_cluster_file(directory, &file)?;
        let list = removed_urls.join(", ");
        print_line(format_args!("Removed {list} from cluster.json."))?;
    }
    if !unknown_urls.is_empty() {
        eprintln!(
            "cluster.json still lists {}, which match no remaining node. If one belongs to a removed \
             node, replace it there and in the relays' gateway_urls.",
            unknown_urls.join(", ")
        );
    }
    publish_gateways(directory)?;
    transaction.commit()
}

/// Combines the hosts and ports in the node's peer address, certificate and listeners. Its
/// directory may exist only on its own machine.
fn list_addresses(directory: &Path, id: NodeId, member: Option<&Member>) -> Addresses {
    let node_directory = layout::get_node_directory(directory, id);
    let certificate = CertificateSummary::load(&node_directory.join(layout::IDENTITY_FILE));
    let mut hosts = certificate.map(|own| own.names).unwrap_or_default();
    let mut ports = Vec::new();
    if let Some(NodePlan { endpoint, .. }) = member.and_then(NodePlan::from_member) {
        hosts.push(endpoint.host.to_string());
        ports
            .extend([0, OPERATOR_PORT_OFFSET].map(|offset| endpoint.with_port_offset(offset).port));
    }
    if let Ok(config) = read_toml::<Config>(&node_directory.join(layout::CONFIG_FILE)) {
        let listeners = (config.collector.iter().map(|own| &own.listener))
            .chain(config.operator.iter().map(|own| &own.listener));
        for (host, port) in listeners.filter_map(|listener| listener.address.rsplit_once(':')) {
            hosts.push(host.into());
            ports.extend(port.parse::<u16>());
        }
    }
    // An unspecified address is no valid `Host`.
    (hosts.iter().filter_map(|host| host.parse::<Host>().ok()))
        .flat_map(|host| ports.iter().map(move |&port| (host.clone(), port)))
        .collect()
}

fn contains_url(addresses: &Addresses, url: &str) -> bool {
    let port = (build_url(url, "/").ok()).and_then(|url| url.port_or_known_default());
    (Host::from_url(url).ok().zip(port)).is_some_and(|address| addresses.contains(&address))
}
