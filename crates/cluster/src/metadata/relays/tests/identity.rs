use asterism_cluster_api::Acknowledgement;
use asterism_envelope::{ClusterIdentity, EnvelopeKey};

use super::*;

#[test]
fn spool_is_foreign_unless_it_is_new_or_shares_the_id_a_key_or_its_disk() {
    let mut fixture = Fixture::new("abc");
    let directive = fixture.get_directive('a');
    let (own_id, own_key) = (directive.cluster_id, directive.epochs[&EPOCH].get_key());
    let (other_id, other_key) = (own_id.map(|id| !id), Some(EnvelopeKey([7; 32])));
    assert!(own_id.is_some() && own_key.is_some());
    for (id, key, disk_id, expected) in [
        (None, None, 9, false),
        (own_id, other_key, 9, false),
        (None, own_key, 9, false),
        (other_id, own_key, 9, false),
        (other_id, other_key, 0, false),
        (None, other_key, 9, true),
        (other_id, None, 9, true),
        (other_id, other_key, 9, true),
    ] {
        let sync = fixture.get_relay('a');
        let envelope_keys = Vec::from_iter(key);
        (sync.cluster, sync.spool.disk_id) = (
            ClusterIdentity {
                id,
                envelope_keys,
                disk_ids: vec![8],
            },
            disk_id,
        );
        let directive = fixture.get_directive('a');
        assert_eq!(
            (directive.is_foreign, directive.epochs.is_empty()),
            (Some(expected), expected),
            "{id:?} {key:?} {disk_id}"
        );
    }
}

#[test]
fn old_copy_from_before_the_upgrade_is_recognized_by_a_former_disk_id() {
    let mut fixture = Fixture::new("abc");
    fixture.replace_disk('b');
    fixture.run_and_synchronize(105, "abc");
    let sync = fixture.get_relay('a');
    (sync.spool.disk_id, sync.cluster.envelope_keys) = (9, vec![EnvelopeKey([7; 32])]);
    assert_eq!(fixture.get_directive('a').is_foreign, Some(true));
    fixture.get_relay('a').cluster.disk_ids = vec![1];
    assert_eq!(fixture.get_directive('a').is_foreign, Some(false));
}

#[test]
fn cluster_id_outlasts_its_epoch_and_a_recovery() {
    let mut fixture = Fixture::new("abc");
    let expected = fixture.get_directive('a').cluster_id;
    fixture.run_at(CLOSE_S, "abc");
    fixture.run_at(CLOSE_S + 1, "abc");
    fixture.recover_metadata(None);
    assert_eq!(fixture.get_directive('a').cluster_id, expected);
}

#[test]
fn reported_loss_is_acknowledged_only_by_the_operator() {
    let mut fixture = Fixture::new("abc");
    fixture.get_relay('a').spool.lost_epochs = [EPOCH].into();
    assert!(fixture.get_directive('a').acknowledged_losses.is_empty());
    fixture.run_at(101, "abc");
    assert!(fixture.get_directive('a').acknowledged_losses.is_empty());
    let (code, node) = (CauseCode::RelayEnvelopesLost.as_str().into(), None);
    (fixture
        .metadata
        .acknowledge_incidents(Acknowledgement { code, node }))
    .unwrap();
    assert_eq!(
        fixture.get_directive('a').acknowledged_losses,
        [EPOCH].into()
    );
}
