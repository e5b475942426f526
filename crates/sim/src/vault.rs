//! Every secret of a cluster that hands over, and the part of them that one machine holds.
//!
//! A charter lists real keys even where signatures are modelled, since validators check it as they would any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Addresses, Charter, Cluster, Digest, Keychain, Member, Mirror, Mirrors, Node, NodeId, Operator,
    OwnKeys, Protocol, Quota, Rules, Seat, SecretKeys, Signer, Terms, ValidatorId, Verifier, deal,
};

use crate::keys::Keys;
use crate::witness::Watched;
use crate::{Shape, Signatures};

pub(crate) struct Vault {
    shape: Shape,
    pub founding: Arc<Charter>,
    /// A member's secrets are here once for each key of the coin of which it has a share.
    made: Mutex<Vec<(Member, SecretKeys)>>,
    by_charter: Mutex<BTreeMap<Digest, Keys>>,
}

fn listing(node: usize) -> (Addresses, Operator) {
    let (peer, client) = (format!("v{node}.invalid:1"), format!("https://v{node}.invalid:2"));
    (Addresses { peer, client }, Operator { name: format!("v{node}"), contact: String::new() })
}

/// The founders' keys came from the same seed as the world's `rng`, so keys that came straight from that could repeat them.
fn key_source(rng: &mut ChaCha8Rng) -> ChaCha8Rng {
    let [seed, _] = rng.random();
    ChaCha8Rng::from_seed(seed)
}

/// The mirrors of the founders' cluster file.
pub(crate) fn founding_mirrors(shape: &Shape) -> Mirrors {
    let mirror = |id: NodeId| {
        let (addresses, operator) = listing(id.0.into());
        let signing_key = mirror_key(id).verifying_key().to_bytes();
        Mirror::new(Node { id, operator, addresses }, signing_key)
    };
    Mirrors::new(shape.mirror_ids().map(mirror).collect(), 0).expect("few enough mirrors")
}

impl Vault {
    /// Its founders have the keys of [`Keys::deal`], if those are real.
    pub fn new(shape: &Shape) -> Arc<Self> {
        let mut rules = shape.rules.clone();
        if shape.signatures == Signatures::Modelled {
            // Its quota may be smaller than a real committee accepts, and is no part of a charter.
            rules.default_quota = Quota::for_size(shape.n);
        }
        let dealt = deal(shape.n, rules, &mut ChaCha8Rng::seed_from_u64(shape.seed));
        let (committee, secrets) = dealt.expect("a supported size and sound rules");
        let (addresses, operators) = (0..shape.n).map(listing).unzip();
        let cluster = Cluster::new(Arc::new(committee), addresses, operators);
        Arc::new(Self {
            shape: shape.clone(),
            founding: Arc::new(Charter::founding(&cluster)),
            made: Mutex::new(secrets.into_iter().map(|it| (it.member(), it)).collect()),
            by_charter: Mutex::default(),
        })
    }

    /// New keys in place of the `former`, with their shares of the coin unless those are lost (rule H8). Only real
    /// keys can lack one.
    pub fn replace_keys(&self, former: &Member, has_share: bool, rng: &mut ChaCha8Rng) -> Member {
        let mut made = self.made.lock();
        let held = Vec::from_iter(made.iter().filter(|it| it.0 == *former).map(|it| it.1.clone()));
        let secrets = held[0].rotated(self.founding.hash(), &mut key_source(rng));
        let member = secrets.member();
        for coin in held.iter().map(|it| if has_share { it.coin } else { SecretKeys::NO_COIN }) {
            made.push((member.clone(), SecretKeys { coin, ..secrets.clone() }));
        }
        member
    }

    /// Gives `terms` one more seat, for a new node that has no share of the coin yet.
    pub fn add_seat(&self, terms: &mut Terms, rng: &mut ChaCha8Rng) {
        let (signing, voting) = key_source(rng).random();
        let secrets = SecretKeys { signing, voting, coin: SecretKeys::NO_COIN, archive: None };
        terms.last_node = terms.last_node.next();
        let (addresses, operator) = listing(terms.last_node.0.into());
        let (node, keys) = (Node { id: terms.last_node, operator, addresses }, secrets.member());
        self.made.lock().push((keys.clone(), secrets));
        terms.seats.push(Seat { node, keys, coin_share: 0 });
    }

    /// Gives `terms` a new key for the coin, and the holder of each seat a share beside its present one.
    pub fn deal_coin(&self, terms: &mut Terms, rng: &mut ChaCha8Rng) {
        let n = terms.seats.len();
        let (dealt, shares) = deal(n, Rules::for_size(n), rng).expect("a supported size");
        terms.coin_key = dealt.membership().coin_key.clone();
        let (mut shares, mut made) = (Vec::from_iter((0..).zip(shares)), self.made.lock());
        shares.shuffle(rng);
        for (seat, (number, SecretKeys { coin, .. })) in terms.seats.iter_mut().zip(shares) {
            let held = made.iter().find(|it| it.0 == seat.keys).expect("a key made here").1.clone();
            made.push((seat.keys.clone(), SecretKeys { coin, ..held }));
            seat.coin_share = number;
        }
    }

    /// All keys of the epoch of `charter`.
    pub fn keys(&self, charter: &Charter) -> Keys {
        let deal = || Keys::of_charter(&self.shape, charter, &self.made.lock());
        self.by_charter.lock().entry(charter.hash()).or_insert_with(deal).clone()
    }
}

/// A mirror's keychain, which has no key to vote with.
impl Keychain for Vault {
    fn founding(&self) -> Arc<Charter> {
        self.founding.clone()
    }

    fn verifier(&self, charter: &Charter) -> Arc<dyn Verifier> {
        self.keys(charter).verifier
    }

    fn signer(&self, _: &Charter) -> Option<Arc<dyn Signer>> {
        None
    }
}

/// What mirror `id` attests with.
pub(crate) fn mirror_key(id: NodeId) -> SigningKey {
    SigningKey::from_bytes(&[id.0 as u8; 32])
}

/// The key files and the release of one machine.
pub(crate) struct HeldKeys {
    pub vault: Arc<Vault>,
    pub seat: ValidatorId,
    pub keys: Mutex<Vec<Member>>,
    /// The highest protocol that its release speaks.
    pub speaks: Mutex<Protocol>,
    /// What records an honest machine's signatures.
    pub watched: Option<Arc<Watched>>,
}

impl HeldKeys {
    /// Whether it has the key that `charter` lists for its seat.
    pub fn is_listed_in(&self, charter: &Charter) -> bool {
        charter
            .terms()
            .seats
            .get(self.seat.index())
            .is_some_and(|it| self.keys.lock().contains(&it.keys))
    }

    fn real(&self) -> Option<OwnKeys> {
        (self.vault.shape.signatures == Signatures::Real).then(|| {
            let (made, keys) = (self.vault.made.lock(), self.keys.lock());
            let held = made.iter().filter(|(member, _)| keys.contains(member));
            OwnKeys { founding: self.founding(), secrets: held.map(|it| it.1.clone()).collect() }
        })
    }
}

impl Keychain for HeldKeys {
    fn founding(&self) -> Arc<Charter> {
        self.vault.founding.clone()
    }

    fn verifier(&self, charter: &Charter) -> Arc<dyn Verifier> {
        self.real().map_or_else(|| self.vault.keys(charter).verifier, |it| it.verifier(charter))
    }

    fn signer(&self, charter: &Charter) -> Option<Arc<dyn Signer>> {
        let can_run = self.is_listed_in(charter) && charter.terms().protocol <= *self.speaks.lock();
        let modelled = || can_run.then(|| self.vault.keys(charter).signer(self.seat));
        let signer = self.real().map_or_else(modelled, |it| it.signer(charter))?;
        Some(match &self.watched {
            Some(watched) => watched.with(signer),
            None => signer,
        })
    }
}
