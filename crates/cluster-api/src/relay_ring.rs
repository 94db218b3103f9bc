//! Which relays receive a relay's copies, so that the loss of one zone destroys at most one copy.
//!
//! A relay and its two successors may all hold one file. With three or more zones, they are in three
//! different ones, however uneven the zones are. See `journal/relay-zones.md`.

use std::collections::{BTreeMap, BTreeSet};

use asterism_envelope::SUCCESSOR_COUNT;

/// With fewer zones, the relays of one zone must copy to each other once another zone is lost.
pub const MIN_RELAY_ZONE_COUNT: usize = SUCCESSOR_COUNT + 1;

/// The relays that take uploads, with the members of each zone spread evenly around the ring.
pub struct RelayRing<'a> {
    members: Vec<RingMember<'a>>,
}

#[derive(Clone, Copy)]
struct RingMember<'a> {
    name: &'a str,
    /// Empty if it has none. It then shares a zone with no other relay.
    zone: &'a str,
}

impl<'a> RelayRing<'a> {
    /// Takes the name and the zone of each relay. Without zones, the ring is sorted by name.
    pub fn new(relays: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, zone) in relays {
            let key = (zone, zone.is_empty().then_some(name));
            zones.entry(key).or_default().insert(name);
        }
        let mut members = Vec::new();
        for ((zone, _), names) in zones {
            for (index, &name) in names.iter().enumerate() {
                // Each zone divides the ring into equal arcs, and has a member in the middle of each.
                let position = ((2 * index as u64 + 1) << u32::BITS) / names.len() as u64;
                members.push((position, RingMember { name, zone }));
            }
        }
        members.sort_by_key(|&(position, member)| (position, member.zone, member.name));
        Self {
            members: members.into_iter().map(|(_, member)| member).collect(),
        }
    }

    /// Iterates over the names in the order of the ring.
    pub fn iterate_names(&self) -> impl Iterator<Item = &'a str> {
        self.members.iter().map(|member| member.name)
    }

    /// Lists the relays that may receive the copies of `name`, in order of preference. Each is the
    /// next relay of a zone that has no holder yet, or else the next relay. The list is empty unless
    /// `name` is in the ring.
    pub fn list_successors(&self, name: &str) -> Vec<&'a str> {
        let Some(index) = self.members.iter().position(|member| member.name == name) else {
            return Vec::new();
        };
        let mut candidates = [&self.members[index + 1..], &self.members[..index]].concat();
        let mut holders = vec![self.members[index]];
        while holders.len() <= SUCCESSOR_COUNT && !candidates.is_empty() {
            let is_in_new_zone = |candidate: &RingMember| {
                candidate.zone.is_empty() || holders.iter().all(|held| held.zone != candidate.zone)
            };
            let index = candidates.iter().position(is_in_new_zone).unwrap_or(0);
            holders.push(candidates.remove(index));
        }
        holders[1..].iter().map(|holder| holder.name).collect()
    }

    /// Lists, in both orders, each two relays that may hold the same file. A relay's successors are
    /// such a pair too, because one copies the file to the other while that relay is down.
    pub fn list_pairs(&self) -> BTreeSet<(&'a str, &'a str)> {
        let mut pairs = BTreeSet::new();
        for name in self.iterate_names() {
            let holders = [vec![name], self.list_successors(name)].concat();
            for &holder in &holders {
                let others = holders.iter().filter(|&&other| other != holder);
                pairs.extend(others.map(|&other| (holder, other)));
            }
        }
        pairs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns names such as `b2`, whose first letter is the zone.
    fn create_names(zone_sizes: &[usize]) -> Vec<String> {
        let zones = ('a'..).zip(zone_sizes);
        (zones.flat_map(|(zone, &size)| (0..size).map(move |index| format!("{zone}{index}"))))
            .collect()
    }

    fn create_ring(names: &[String]) -> RelayRing<'_> {
        RelayRing::new(names.iter().map(|name| (name.as_str(), &name[..1])))
    }

    #[test]
    fn no_pair_shares_a_zone_among_three_or_more_zones_of_any_sizes() {
        for code in 0..6 * 6 * 6 * 4 {
            let sizes = [
                1 + code % 6,
                1 + code / 6 % 6,
                1 + code / 36 % 6,
                code / 216,
            ];
            let names = create_names(&sizes);
            let ring = create_ring(&names);
            for (first, second) in ring.list_pairs() {
                assert_ne!(first[..1], second[..1], "sizes={sizes:?}");
            }
            assert!((names.iter()).all(|name| ring.list_successors(name).len() == 2));
        }
    }

    #[test]
    fn each_relay_of_even_zones_is_the_first_successor_of_one_other() {
        let names = create_names(&[10, 10, 10]);
        let ring = create_ring(&names);
        let successors = names.iter().map(|name| ring.list_successors(name)[0]);
        assert_eq!(BTreeSet::from_iter(successors).len(), names.len());
        assert_eq!(ring.list_pairs().len(), 4 * names.len());
    }

    #[test]
    fn first_successor_is_in_the_other_of_two_zones() {
        let names = create_names(&[5, 2]);
        let ring = create_ring(&names);
        for name in &names {
            let successors = ring.list_successors(name);
            assert!(successors.len() == 2 && successors[0][..1] != name[..1]);
        }
    }

    /// Stored log entries of earlier releases must yield the same pairs.
    #[test]
    fn ring_without_zones_is_sorted_by_name() {
        let ring = RelayRing::new(["d", "b", "a", "e", "c"].map(|name| (name, "")));
        assert_eq!(ring.list_successors("a"), ["b", "c"]);
        assert_eq!(ring.list_successors("d"), ["e", "a"]);
        assert!(ring.list_successors("f").is_empty());
    }
}
