//! The zones that the commands give to relays.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Result, bail, ensure};
use asterism_cluster_api::MIN_RELAY_ZONE_COUNT;
use asterism_relay::MixingConfig;

use super::Endpoint;

/// Returns one zone for each of `endpoints`, by repeating `zones`.
///
/// Without `zones`, relays that share a machine get its name as their zone, so that no upload has
/// both copies there. Otherwise the zones are empty.
pub fn assign_zones(endpoints: &[Endpoint], zones: &[String]) -> Result<Vec<String>> {
    let relay_count = endpoints.len();
    if zones.is_empty() {
        let hosts = endpoints.iter().map(|endpoint| &endpoint.host);
        let host_count = HashSet::<_>::from_iter(hosts.clone()).len();
        if host_count > 1 && relay_count > MIN_RELAY_ZONE_COUNT {
            eprintln!(
                "The relays have no zones, so the loss of two machines can destroy confirmed reports. \
                 To survive the loss of a zone, run `asterism relay set-zones` before starting them."
            );
        }
        return Ok(
            match (MIN_RELAY_ZONE_COUNT..relay_count).contains(&host_count) {
                true => hosts.map(ToString::to_string).collect(),
                false => vec![String::new(); relay_count],
            },
        );
    }
    ensure!(
        zones.len() <= relay_count,
        "the list of relay zones has {} entries, expected at most one for each of the {relay_count} relays",
        zones.len()
    );
    let zones: Vec<_> = zones
        .iter()
        .map(|zone| parse_zone(zone))
        .collect::<Result<_>>()?;
    let distinct_zones = BTreeSet::from_iter(&zones);
    ensure!(
        distinct_zones.len() >= MIN_RELAY_ZONE_COUNT,
        "the relay zones are {distinct_zones:?}, expected at least {MIN_RELAY_ZONE_COUNT} different ones, \
         so that two remain for an upload's copies after the loss of one"
    );
    Ok(zones.iter().cycle().take(relay_count).cloned().collect())
}

/// Returns the zone of a relay at `endpoint` that joins `relays`, each with its zone.
pub fn select_added_zone<'a>(
    relays: impl Iterator<Item = (Endpoint, &'a str)>,
    endpoint: &Endpoint,
    zone: Option<&str>,
) -> Result<String> {
    let relays = Vec::from_iter(relays);
    let has_zones = relays.iter().any(|(_, zone)| !zone.is_empty());
    let are_hosts = (relays.iter()).all(|(other, zone)| other.host.to_string() == *zone);
    match zone {
        Some(zone) if has_zones => parse_zone(zone),
        Some(_) => bail!("the other relays have no zones; run `asterism relay set-zones` first"),
        None if are_hosts => Ok(endpoint.host.to_string()),
        None if has_zones => bail!("the other relays have zones, so --zone is required"),
        None => Ok(String::new()),
    }
}

fn parse_zone(text: &str) -> Result<String> {
    let zone = text.trim();
    ensure!(!zone.is_empty(), "a relay zone is empty, expected a name");
    MixingConfig::check_zone(zone)?;
    Ok(zone.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_endpoints(hosts: &str) -> Vec<Endpoint> {
        (hosts
            .chars()
            .map(|host| Endpoint::parse(&format!("{host}:1")).unwrap()))
        .collect()
    }

    #[test]
    fn zones_repeat_and_default_to_shared_hosts() {
        for (hosts, zones, expected) in [
            ("pqrst", "a, b,c", Ok("a,b,c,a,b")),
            ("pppp", "a,a,b,c", Ok("a,a,b,c")),
            ("ppqr", "", Ok("p,p,q,r")),
            ("pqrs", "", Ok(",,,")),
            ("ppqq", "", Ok(",,,")),
            ("pqrs", "a,b,a", Err("at least 3 different")),
            ("pqr", "a,b,c,d", Err("has 4 entries")),
            ("pqrs", "a,,b,c", Err("is empty")),
            ("pqr", "a,b,c\u{1b}d", Err("control character")),
        ] {
            let zones = Vec::from_iter(zones.split_terminator(',').map(String::from));
            match (assign_zones(&create_endpoints(hosts), &zones), expected) {
                (Ok(zones), Ok(expected)) => assert_eq!(zones.join(","), expected),
                (Err(error), Err(text)) => assert!(error.to_string().contains(text), "{error}"),
                (result, _) => panic!("{hosts} with {zones:?}: {result:?}"),
            }
        }
    }

    #[test]
    fn added_relay_has_a_zone_if_and_only_if_the_others_have_one() {
        for (zones, zone, expected) in [
            (["", ""], None, Some("")),
            (["", ""], Some("a"), None),
            (["a", "b"], Some("a"), Some("a")),
            (["a", "b"], None, None),
            (["p", "q"], None, Some("r")),
        ] {
            let relays = create_endpoints("pq").into_iter().zip(zones);
            let result = select_added_zone(relays, &create_endpoints("r")[0], zone);
            assert_eq!(result.ok().as_deref(), expected, "{zones:?} and {zone:?}");
        }
    }
}
