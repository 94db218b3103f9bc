//! The seeds from which the current and future keys derive.
//!
//! A chain is a one-way ratchet: each epoch's seed is the hash of the previous one. Reseeding adds
//! a chain that starts in a future epoch. An epoch's key comes from the chain with the highest ID
//! among those that have started. Merging is therefore a set union, and replicas converge whatever
//! the order in which they learn of chains.

use asterism_oprf::ServerKey;
use asterism_protocol::Epoch;
use rand::TryRng;
use rand::rngs::SysRng;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

const RATCHET_LABEL: &[u8] = b"asterism-v1 ratchet";
const KEY_LABEL: &[u8] = b"asterism-v1 epoch key";

/// 32 secret bytes. Boxed, so that moving the owner leaves no copy behind.
pub(crate) type SecretBytes = Box<Zeroizing<[u8; 32]>>;

/// Reads the operating system's generator. A generator inside the process would retain the state
/// from which the secret can be computed again.
pub(crate) fn generate_secret_bytes() -> SecretBytes {
    let mut bytes = SecretBytes::default();
    SysRng
        .try_fill_bytes(bytes.as_mut_slice())
        .expect("every supported system has a random number generator");
    bytes
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ChainId {
    /// 0 for the first seed. A reseed exceeds every generation that it knows.
    pub generation: u32,
    /// Orders concurrent reseeds, and identifies a repeated request.
    pub nonce: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Chain {
    pub id: ChainId,
    /// The epoch of `seed`. Earlier keys cannot be derived.
    epoch: Epoch,
    seed: SecretBytes,
}

impl Chain {
    pub fn generate(id: ChainId, epoch: Epoch) -> Self {
        Self {
            id,
            epoch,
            seed: generate_secret_bytes(),
        }
    }

    fn advance_to(&mut self, epoch: Epoch) {
        while self.epoch < epoch {
            let hasher = Sha256::new_with_prefix(RATCHET_LABEL).chain_update(self.seed.as_slice());
            self.seed.copy_from_slice(&hasher.finalize());
            self.epoch = self.epoch.next();
        }
    }

    fn derive_key(&self, epoch: Epoch) -> ServerKey {
        let mut chain = self.clone();
        chain.advance_to(epoch);
        ServerKey::derive(
            &chain.seed,
            &[KEY_LABEL, &epoch.number().to_be_bytes()].concat(),
        )
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Keyring {
    current: Chain,
    /// Chains that start later, in ascending order of both ID and epoch.
    pending: Vec<Chain>,
}

impl Keyring {
    pub fn new(current: Chain) -> Self {
        Self {
            current,
            pending: Vec::new(),
        }
    }

    /// The earliest epoch whose key still exists.
    pub fn epoch(&self) -> Epoch {
        self.current.epoch
    }

    pub fn chains(&self) -> impl Iterator<Item = &Chain> {
        std::iter::once(&self.current).chain(&self.pending)
    }

    pub fn generation(&self) -> u32 {
        self.pending.last().unwrap_or(&self.current).id.generation
    }

    pub fn derive_key(&self, epoch: Epoch) -> ServerKey {
        assert!(
            epoch >= self.epoch(),
            "the key of epoch {epoch} is destroyed"
        );
        let chain = self.pending.iter().rfind(|chain| chain.epoch <= epoch);
        chain.unwrap_or(&self.current).derive_key(epoch)
    }

    /// Destroys the seeds of all epochs before `epoch`.
    pub fn advance_to(&mut self, epoch: Epoch) {
        let started_count = self.pending.partition_point(|chain| chain.epoch <= epoch);
        if let Some(chain) = self.pending.drain(..started_count).next_back() {
            self.current = chain;
        }
        self.current.advance_to(epoch);
    }

    /// Adds `chain`, unless it is known or superseded. Returns whether any key changed.
    pub fn insert_chain(&mut self, mut chain: Chain) -> bool {
        // A peer that lags must not bring back the seed of an ended epoch.
        chain.advance_to(self.epoch());
        let supersedes =
            |newer: &Chain, older: &Chain| newer.id >= older.id && newer.epoch <= older.epoch;
        if self.chains().any(|known| supersedes(known, &chain)) {
            return false;
        }
        self.pending.retain(|known| !supersedes(&chain, known));
        self.pending.push(chain);
        self.pending.sort_by_key(|chain| chain.id);
        self.advance_to(self.epoch());
        true
    }
}
