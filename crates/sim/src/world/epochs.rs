//! What a real validator's driver and mesh do about epochs (rules H7, J2 and J4).
//!
//! Two machines are connected only while each holds the key that the other's charter lists for its seat.

use std::cmp::Ordering;
use std::sync::Arc;

use tidelog_core::{Ack, Epoch, Protocol, Verifier};
use tidelog_protocol::retrieval::Input;

use super::{Host, World};
use crate::network::{HostId, Packet};
use crate::vault::{HeldKeys, Vault};

impl Host {
    pub fn epoch_number(&self) -> u64 {
        self.epoch.as_ref().map_or(0, Epoch::number)
    }

    pub fn held_keys(&self) -> &HeldKeys {
        self.keychain.as_ref().expect("the shape says that the cluster hands over")
    }

    pub fn can_connect_to(&self, other: &Self) -> bool {
        let admits = |one: &Self, other: &Self| {
            let both = one.epoch.as_ref().zip(other.keychain.as_ref());
            both.is_none_or(|(epoch, keys)| keys.is_listed_in(&epoch.charter))
        };
        admits(self, other) && admits(other, self)
    }
}

impl World {
    /// Gives each founder its key file, if the cluster hands over.
    pub(super) fn hand_out_keys(&mut self) {
        let Some(vault) = self.shape.hands_over.then(|| Vault::new(&self.shape)) else { return };
        self.mirrors.iter_mut().for_each(|mirror| mirror.keychain = vault.clone());
        for host in &mut self.hosts {
            host.keychain = Some(Arc::new(HeldKeys {
                seat: host.id,
                keys: Vec::from_iter(
                    vault.founding.terms().seats.get(host.id.index()).map(|it| it.keys.clone()),
                )
                .into(),
                speaks: (*Protocol::KNOWN.end()).into(),
                watched: host.misbehaviour.is_none().then(|| host.signer.clone()),
                vault: vault.clone(),
            }));
        }
    }

    /// The orderer of `host` is in `epoch` from now on.
    pub(super) fn enter(&mut self, host: HostId, epoch: Epoch) {
        let keys = self.hosts[host].held_keys().vault.keys(&epoch.charter);
        if self.truth.epochs.on_entered(&epoch, &keys) {
            match keys.verifier.thresholds().n.cmp(&self.verifier().thresholds().n) {
                Ordering::Less => self.audit.chains.note("fewer-seats"),
                Ordering::Greater => self.audit.chains.note("more-seats"),
                Ordering::Equal => {}
            }
            self.audit.chains.on_epoch(&epoch.first_block.block, keys.verifier);
        }
        if self.epoch.as_ref().is_none_or(|it| it.number() < epoch.number()) {
            self.epoch = Some(epoch.clone());
        }
        if let Some(former) = &self.hosts[host].epoch {
            self.tell_retriever(host, Input::NewHolders(epoch.seats_changed_since(former)));
        }
        self.reconnect_after(host, |it| it.epoch = Some(epoch));
    }

    /// Makes a `change` to the keys that `host` has or admits, and opens and closes connections as that calls for.
    pub fn reconnect_after(&mut self, host: HostId, change: impl FnOnce(&mut Host)) {
        let reach =
            |hosts: &[Host]| Vec::from_iter(hosts.iter().map(|it| it.can_connect_to(&hosts[host])));
        let before = reach(&self.hosts);
        self.reconnect_mirrors_after(|world| change(&mut world.hosts[host]));
        for (peer, now) in reach(&self.hosts).into_iter().enumerate() {
            if now != before[peer] {
                self.reconnect(host, peer);
            }
        }
    }

    /// Whether a packet gets past its receiver's mesh and driver.
    pub(super) fn is_heard(&self, packet: &Packet) -> bool {
        let (from, to) = (&self.hosts[packet.hosts.0], &self.hosts[packet.hosts.1]);
        let is_read = packet
            .message()
            .is_none_or(|it| it.spans_epochs() || packet.epoch == to.epoch_number());
        is_read && from.can_connect_to(to)
    }

    pub fn newest_verifier(&self) -> &Arc<dyn Verifier> {
        self.epoch.as_ref().map_or(&self.keys.verifier, |it| &it.verifier)
    }

    /// The committee of the epoch that `acks` name, as a client that follows handovers would find it (rule H9).
    pub fn signers_of(&self, acks: &[Ack]) -> &dyn Verifier {
        self.truth.epochs.of_acks(acks)
    }
}
