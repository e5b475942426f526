//! Every secret of a cluster that hands over, and the part of them that one machine holds.
//!
//! A charter lists real keys even where signatures are modelled, since validators check it as they would any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Addresses, Charter, Cluster, Digest, Keychain, Member, Operator, OwnKeys, Protocol, Quota,
    SecretKeys, Signer, ValidatorId, Verifier, deal,
};

use crate::keys::Keys;
use crate::witness::Watched;
use crate::{Shape, Signatures};

pub(crate) struct Vault {
    shape: Shape,
    pub founding: Arc<Charter>,
    made: Mutex<Vec<(Member, SecretKeys)>>,
    by_charter: Mutex<BTreeMap<Digest, Keys>>,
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
        let listing = |seat| {
            let (peer, client) =
                (format!("v{seat}.invalid:1"), format!("https://v{seat}.invalid:2"));
            (
                Addresses { peer, client },
                Operator { name: format!("v{seat}"), contact: String::new() },
            )
        };
        let (addresses, operators) = (0..shape.n).map(listing).unzip();
        let cluster = Cluster::new(Arc::new(committee), addresses, operators);
        Arc::new(Self {
            shape: shape.clone(),
            founding: Arc::new(Charter::founding(&cluster)),
            made: Mutex::new(secrets.into_iter().map(|it| (it.member(), it)).collect()),
            by_charter: Mutex::default(),
        })
    }

    /// New keys for `seat`, with its share of the coin unless that is lost (rule H8). Only real keys can lack one.
    pub fn make_keys(&self, seat: ValidatorId, has_share: bool, rng: &mut ChaCha8Rng) -> Member {
        let mut made = self.made.lock();
        let mut secrets = made[seat.index()].1.rotated(self.founding.hash(), rng);
        if !has_share {
            secrets.coin = SecretKeys::NO_COIN;
        }
        let member = secrets.member();
        made.push((member.clone(), secrets));
        member
    }

    /// All keys of the epoch of `charter`.
    pub fn keys(&self, charter: &Charter) -> Keys {
        let deal = || Keys::of_charter(&self.shape, charter, &self.made.lock());
        self.by_charter.lock().entry(charter.hash()).or_insert_with(deal).clone()
    }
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
        self.keys.lock().contains(&charter.terms().seats[self.seat.index()].keys)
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
