//! The one place at which a node learns of an epoch, whoever has brought the proof.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use ed25519_dalek::VerifyingKey;
use parking_lot::Mutex;
use tidelog_api::{Membership, Status};
use tidelog_core::{
    Cluster, Epoch, FileError, Handover, HandoverError, Keychain, Keyring, Protocol, Signer,
    Timestamp,
};
use tidelog_net::{Inboxes, Mesh, UnusableKey};
use tidelog_protocol::Summary;
use tidelog_store::durable;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::keys::HeldKeys;
use super::known::{Known, Role};
use crate::config::applicants::{self, Applicant};
use crate::{Config, Error, peers};

/// An empty file in a leaver's data folder. The members may get keys that it does not know, and could not release it again.
const RELEASED: &str = "may-be-switched-off";
const OVERTAKEN: &str = "another charter has been passed in place of its own: draft that again, and restart it with the new one";

pub(crate) struct Epochs {
    /// What the node was started with.
    pub(super) config: Arc<Config>,
    pub mesh: Mesh,
    pub keys: Arc<HeldKeys>,
    known: watch::Sender<Arc<Known>>,
    /// Held from changing `known` until the mesh has the roster that follows from that.
    changing: Mutex<()>,
    durable: watch::Sender<Epoch>,
    /// Whether it is a leaver that nobody needs any more (rule H15).
    pub(super) is_released: AtomicBool,
}

impl Epochs {
    /// Also opens the peer port and starts dialing, on the current runtime.
    pub fn start(
        config: &Arc<Config>,
        wire_versions: RangeInclusive<u16>,
    ) -> Result<(Arc<Self>, Inboxes), Error> {
        let keys = Arc::new(HeldKeys::new(config));
        let known = Arc::new(Known::new(config.cluster.clone(), config.me.node, &keys));
        let (mesh, inboxes) =
            peers::start(config, known.roster(config, &keys.proven()), wire_versions)?;
        let epochs = Self {
            config: config.clone(),
            mesh,
            known: watch::Sender::new(known.clone()),
            changing: Mutex::default(),
            durable: watch::Sender::new(Epoch::founding(&*keys)),
            is_released: (config.me.is_mirror() || config.data().join(RELEASED).exists()).into(),
            keys,
        };
        epochs.tell_mesh(&known, &applicants::read(config.key_path()))?;
        Ok((Arc::new(epochs), inboxes))
    }

    pub fn known(&self) -> Arc<Known> {
        self.known.borrow().clone()
    }

    pub fn watch_known(&self) -> watch::Receiver<Arc<Known>> {
        self.known.subscribe()
    }

    /// The newest epoch that the node has entered durably.
    pub fn durable(&self) -> watch::Receiver<Epoch> {
        self.durable.subscribe()
    }

    pub fn keychain(&self) -> Arc<dyn Keychain> {
        self.keys.clone()
    }

    /// A validator's keys under the last charter that lists any.
    pub fn last_signer(&self) -> Option<Arc<dyn Signer>> {
        self.known().charters.iter().rev().find_map(|charter| {
            let keyring = Keyring::new(charter.signers().clone(), &self.keys.secrets_in(charter)?);
            Some(Arc::new(keyring.ok()?) as _)
        })
    }

    /// Before the first charter, a validator's signature on its mirrors and the log's `time` (rule X20).
    pub fn sign_mirrors(&self, time: Timestamp) -> Option<Bytes> {
        let known = Some(self.known()).filter(|it| it.epoch() == 0)?;
        if known.mirrors.iter().next().is_none() && known.cluster.former_mirrors.is_empty() {
            return None;
        }
        // A payee's file may still have an `agree`, so it needs their word that there is none.
        let statement = known.mirrors.list().statement_at(time);
        let signer = self.durable.borrow().signer.clone()?;
        Some(Bytes::copy_from_slice(&signer.sign(&statement).0))
    }

    /// Waits until some charter is known to have listed this node's keys, and the cut-over is proven. No
    /// store is opened before that, so the earlier release can still run on its folder (rule H16).
    pub async fn listed(&self) -> Result<(), FileError> {
        let mut known = self.watch_known();
        _ = known.wait_for(|it| it.role != Role::Waiting || self.is_overtaken(it)).await;
        if self.known().role == Role::Waiting {
            tracing::warn!("{OVERTAKEN}");
        }
        _ = known.wait_for(|known| !matches!(known.role, Role::Waiting | Role::Early)).await;
        let (known, me) = (self.known(), &self.config.me);
        let listed = known.listing_of(known.own_key.verifying_key().as_bytes());
        if listed.is_none_or(|it| (it.node.id, it.seat) == (me.node, me.seat())) {
            return Ok(());
        }
        let problem = "another charter than that of `--charter` has given it another id or seat";
        Err(self.config.refuse(problem, "start it again with the charter that was passed"))
    }

    fn is_overtaken(&self, known: &Known) -> bool {
        self.config.coming.as_ref().is_some_and(|it| it.terms().epoch <= known.epoch())
    }

    /// Checks and takes what is said to end the newest known epoch. That of an earlier one is no news.
    pub fn learn(&self, handover: Arc<Handover>) -> Result<(), HandoverError> {
        let mut outcome = Ok(());
        self.change(|cluster| {
            if handover.ends().is_none_or(|ended| ended >= cluster.epoch()) {
                outcome = cluster.follow(handover.clone());
                return outcome.is_ok();
            }
            false
        });
        outcome
    }

    /// The orderer is in `epoch`. Once this returns, nothing more comes from a former key.
    pub fn on_entered(&self, epoch: &Epoch) {
        self.change(|cluster| cluster.catch_up_to(epoch));
    }

    /// The orderer's entry into `epoch` is durable.
    pub fn on_durable(&self, epoch: Epoch) {
        self.durable.send_if_modified(|durable| {
            let is_later = epoch.number() > durable.number();
            is_later.then(|| *durable = epoch).is_some()
        });
    }

    /// Notes that nobody needs this leaver any more. It waits for the disk.
    pub(super) fn release(&self) {
        if let Err(error) = durable::write_file(&self.config.data().join(RELEASED), &[], 0o666) {
            tracing::warn!(
                "cannot record that it may be switched off, so a restart asks again: {error}"
            );
        }
        self.is_released.store(true, Relaxed);
    }

    /// Takes up the cluster file as it is now.
    pub fn reload(&self, mut file: Cluster) {
        self.change(|cluster| {
            file.catch_up_with(cluster);
            cluster.clone_from(&file);
            true
        });
    }

    fn change(&self, mut has_changed: impl FnMut(&mut Cluster) -> bool) {
        loop {
            // A change that another thread has begun is complete once the lock is free.
            let before = {
                let _in_turn = self.changing.lock();
                self.known()
            };
            let mut cluster = before.cluster.clone();
            if !has_changed(&mut cluster) {
                return;
            }
            // The orderer takes up keys only as it enters an epoch, and the status must show those. This may wait, and so
            // holds no lock.
            self.keys.take_up(&cluster.charter());
            let applicants = applicants::read(self.config.key_path());
            let _in_turn = self.changing.lock();
            if Arc::ptr_eq(&before, &self.known()) {
                let known = Arc::new(Known::new(cluster, self.config.me.node, &self.keys));
                // In this order, so that the orderer hears no new key while it is in an earlier epoch.
                self.known.send_replace(known.clone());
                return self
                    .tell_mesh(&known, &applicants)
                    .unwrap_or_else(|error| tracing::error!("{error}"));
            }
        }
    }

    /// Shuts each key out of the mesh once it is proven to be retired, since its epoch's end may wait for the key file.
    pub async fn shut_out_retired_keys(self: Arc<Self>) {
        let mut proofs = self.keys.watch_proven();
        proofs.mark_changed();
        while proofs.changed().await.is_ok() {
            let epochs = self.clone();
            let shut_out = move || {
                let _in_turn = epochs.changing.lock();
                let (known, proven) = (epochs.known(), epochs.keys.proven());
                if !known.retired_by(&proven).is_empty()
                    && let Err(error) =
                        epochs.mesh.set_roster(&known.roster(&epochs.config, &proven))
                {
                    tracing::error!("{error}");
                }
            };
            _ = spawn_blocking(shut_out).await;
        }
    }

    fn tell_mesh(&self, known: &Known, applicants: &[Applicant]) -> Result<(), UnusableKey> {
        if known.epoch() > 0 {
            self.mesh.stop_comparing_payers();
        }
        let unlisted = applicants.iter().filter(|it| known.listing_of(&it.key).is_none());
        let unlisted =
            unlisted.filter_map(|it| Some((it.id, VerifyingKey::from_bytes(&it.key).ok()?)));
        let callers =
            Vec::from_iter(unlisted.chain(known.listings.iter().map(|it| (it.node.id, it.key))));
        let (former, present) = callers.split_at(callers.len() - known.present().count());
        self.mesh.set_roster(&known.roster(&self.config, &self.keys.proven()))?;
        self.mesh.calls().set_keys(&known.own_key, former, present)
    }

    /// Puts the epoch in `status`, which is the orderer's once there is a `summary`, and says what is unusual.
    pub fn describe(
        &self,
        known: &Known,
        summary: Option<&Summary>,
        status: &mut Status,
    ) -> Option<String> {
        status.epoch = summary.map_or(known.epoch(), |it| it.epoch.min(known.epoch()));
        let charter = &known.charters[status.epoch as usize];
        status.charter = charter.hash().to_string();
        status.protocol = charter.terms().protocol.0.into();
        status.oldest_protocol = Protocol::CURRENT.0.into();
        status.newest_protocol = Protocol::KNOWN.end().0.into();
        status.release = env!("CARGO_PKG_VERSION").into();
        status.lacks_coin_share = known.lacks_coin_share;
        let (membership, detail) = self.membership(known);
        status.set_membership(membership);
        match summary.map_or(0, |it| it.left_over.len()) {
            _ if self.keys.is_unreadable() => Some(
                "a handover waits until it can read its key file, and its log says why it cannot"
                    .into(),
            ),
            count @ 1.. if known.is_expelled(self.config.me.node) => Some(format!(
                "{}; it is expelled, so its clients must send again what it accepted in {count} batches and gave no receipt for",
                detail.unwrap_or_default()
            )),
            count @ 1.. if known.role == Role::Leaver => Some(format!(
                "it has left, but must keep running until a member has saved {count} batches that it accepted. If \
                 this lasts, let it reach the members' peer ports, run `tidelog charter update` on its cluster file, and \
                 reload it"
            )),
            _ => detail,
        }
    }

    pub(super) fn membership(&self, known: &Known) -> (Membership, Option<String>) {
        let epoch = known.epoch();
        let (membership, detail) = match known.role {
            Role::Member => return (Membership::Member, None),
            Role::Outdated => (
                Membership::Outdated,
                format!(
                    "epoch {epoch} has protocol {}, and this release speaks only up to {}: it waits until you \
                     upgrade it",
                    known.cluster.charter().terms().protocol.0,
                    Protocol::KNOWN.end().0
                ),
            ),
            Role::Early => (
                Membership::Outdated,
                format!(
                    "epoch {epoch} has protocol {}, and this release runs only protocol {}: it asks its peers for \
                     the proof of the cut-over. If the members have not passed that charter yet, switch back to \
                     the earlier release, for which its folder is unchanged, and see docs/upgrading.md. If \
                     they have, and this lasts, run `tidelog charter update` on its cluster file, and reload it",
                    known.cluster.charter().terms().protocol.0,
                    Protocol::CURRENT.0
                ),
            ),
            Role::Waiting if self.config.coming.is_none() => (
                Membership::Member,
                "it is asking its former peers for the handovers that it has lost: if they have all gone, run \
                 `tidelog charter update` on its cluster file, and reload it".into(),
            ),
            Role::Waiting if self.is_overtaken(known) => (
                Membership::Newcomer,
                OVERTAKEN.into(),
            ),
            Role::Waiting => (
                Membership::Newcomer,
                "it waits for the handover to a charter that lists its keys".into(),
            ),
            Role::Keyless => (
                Membership::Member,
                format!(
                    "epoch {epoch} lists other keys for it than its key file has: put back the file that \
                     `tidelog charter rotate` wrote, and restart it"
                ),
            ),
            Role::Leaver if self.is_released.load(Relaxed) => {
                (Membership::Left, "it has left, and may be switched off".into())
            }
            Role::Leaver => (
                Membership::Leaving,
                "it has left, but must keep running until its shares are restored. If the members' keys or addresses have \
                 changed since, run `tidelog charter update` on its cluster file, and reload it"
                    .into(),
            ),
        };
        (membership, Some(detail))
    }
}
