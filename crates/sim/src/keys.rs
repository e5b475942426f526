//! The keys of a simulated cluster: the real ones, or a model of them that costs nanoseconds.
//!
//! A modelled signature is a 64-bit tag of the statement and the signer, under a secret that never
//! leaves this module. A liar holds only its own [`Signer`] and the [`Verifier`], so it can forge a
//! tag or foresee a coin only by guessing. Votes add up as BLS signatures do, so a false vote
//! spoils an aggregate without saying whose it was. None of this is cryptography: it need only
//! hold against the liars of this crate.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Aggregate, AggregateSignature, BlockNumber, Coin, CoinShare, Digest, Keyring, Mac, Rules,
    Signature, Signer, Statement, Thresholds, ValidatorId, ValidatorSet, Verifier, View, Vote,
    deal,
};

/// Which signatures a cluster uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signatures {
    /// Tags that behave like signatures.
    Modelled,
    /// Ed25519 and BLS, as in production.
    Real,
}

/// Every secret of a cluster. Only the simulator holds this.
#[derive(Clone)]
pub(crate) struct Keys {
    pub verifier: Arc<dyn Verifier>,
    signers: Arc<[Arc<dyn Signer>]>,
}

impl Keys {
    pub fn deal(signatures: Signatures, n: usize, rules: Rules, seed: u64) -> Self {
        let thresholds = Thresholds::of(n);
        match signatures {
            Signatures::Modelled => {
                let model = Model { thresholds, rules, secret: scramble(seed) };
                let signer =
                    |id| Arc::new(ModelSigner { model: model.clone(), id }) as Arc<dyn Signer>;
                let signers = thresholds.validators().map(signer).collect();
                Self { verifier: Arc::new(model), signers }
            }
            Signatures::Real => {
                let dealt = deal(n, rules, &mut ChaCha8Rng::seed_from_u64(seed));
                let (committee, secrets) = dealt.expect("a supported size and sound rules");
                let committee = Arc::new(committee);
                let signer = |secrets| {
                    let keyring = Keyring::new(committee.clone(), secrets).expect("a member");
                    Arc::new(keyring) as Arc<dyn Signer>
                };
                Self { signers: secrets.iter().map(signer).collect(), verifier: committee }
            }
        }
    }

    pub fn signer(&self, id: ValidatorId) -> Arc<dyn Signer> {
        self.signers[id.index()].clone()
    }

    /// Whom the coin of a view will pick.
    pub fn winner(&self, instance: BlockNumber, view: View) -> ValidatorId {
        self.coin(instance, view).winner(self.verifier.thresholds())
    }

    pub fn coin(&self, instance: BlockNumber, view: View) -> Coin {
        let (thresholds, statement) =
            (self.verifier.thresholds(), Statement::Coin { instance, view });
        let signers = self.signers[..thresholds.q].iter();
        let shares: Vec<_> =
            signers.map(|signer| (signer.id(), signer.share(&statement))).collect();
        self.verifier.combine(&shares).expect("q true shares")
    }
}

#[derive(Clone)]
struct Model {
    thresholds: Thresholds,
    rules: Rules,
    secret: u64,
}

/// Keeps a tag of one kind from passing for another.
#[derive(Clone, Copy, Hash)]
enum Kind {
    Signature,
    Vote,
    Share,
    Mac,
}

impl Model {
    /// A public name for what is signed.
    fn subject(kind: Kind, what: &impl Hash) -> u64 {
        let mut hasher = DefaultHasher::new();
        (kind, what).hash(&mut hasher);
        hasher.finish()
    }

    fn tag(&self, signer: ValidatorId, subject: u64) -> u64 {
        scramble(scramble(self.secret ^ subject).wrapping_add(signer.0.into()))
    }

    fn signature(&self, signer: ValidatorId, statement: &Statement) -> Signature {
        Signature(pack([self.tag(signer, Self::subject(Kind::Signature, statement))]))
    }

    fn share(&self, signer: ValidatorId, subject: u64) -> CoinShare {
        CoinShare(pack([self.tag(signer, subject), subject]))
    }

    fn coin(&self, subject: u64) -> Coin {
        Coin(pack([self.tag(ValidatorId(u16::MAX), subject)]))
    }
}

impl Verifier for Model {
    fn cluster(&self) -> Digest {
        Digest::of(b"a simulated cluster")
    }

    fn epoch(&self) -> u64 {
        0
    }

    fn thresholds(&self) -> Thresholds {
        self.thresholds
    }

    fn rules(&self) -> &Rules {
        &self.rules
    }

    fn verify(&self, signer: ValidatorId, statement: &Statement, signature: &Signature) -> bool {
        self.thresholds.contains(signer) && *signature == self.signature(signer, statement)
    }

    fn aggregate(&self, votes: &[(ValidatorId, Vote)]) -> Option<Aggregate> {
        let mut sum = 0_u64;
        for (_, vote) in votes {
            let tag = word(&vote.0, 0);
            (vote.0 == pack([tag])).then_some(())?;
            sum = sum.wrapping_add(tag);
        }
        let signers = votes.iter().map(|(id, _)| *id).collect();
        (!votes.is_empty())
            .then(|| Aggregate { signers, signature: AggregateSignature(pack([sum])) })
    }

    fn verify_aggregates(&self, claims: &[(Statement, &Aggregate)]) -> bool {
        claims.iter().all(|(statement, Aggregate { signers, signature })| {
            let subject = Self::subject(Kind::Vote, statement);
            let sum = signers.iter().map(|id| self.tag(id, subject)).fold(0, u64::wrapping_add);
            !signers.is_empty() && signers.fits(self.thresholds.n) && signature.0 == pack([sum])
        })
    }

    fn verify_share(&self, signer: ValidatorId, statement: &Statement, share: &CoinShare) -> bool {
        self.thresholds.contains(signer)
            && *share == self.share(signer, Self::subject(Kind::Share, statement))
    }

    fn combine(&self, shares: &[(ValidatorId, CoinShare)]) -> Option<Coin> {
        let signers: ValidatorSet = shares.iter().map(|(id, _)| *id).collect();
        (signers.len() >= self.thresholds.q).then_some(())?;
        let subject = word(&shares[0].1.0, 1);
        let all_true = shares.iter().all(|(id, share)| *share == self.share(*id, subject));
        Some(if all_true { self.coin(subject) } else { Coin([0; 48]) })
    }

    fn verify_coin(&self, statement: &Statement, coin: &Coin) -> bool {
        *coin == self.coin(Self::subject(Kind::Share, statement))
    }
}

struct ModelSigner {
    model: Model,
    id: ValidatorId,
}

impl Signer for ModelSigner {
    fn id(&self) -> ValidatorId {
        self.id
    }

    fn sign(&self, statement: &Statement) -> Signature {
        self.model.signature(self.id, statement)
    }

    fn vote(&self, statement: &Statement) -> Vote {
        Vote(pack([self.model.tag(self.id, Model::subject(Kind::Vote, statement))]))
    }

    fn share(&self, statement: &Statement) -> CoinShare {
        self.model.share(self.id, Model::subject(Kind::Share, statement))
    }

    fn mac(&self, stamp: &[u8]) -> Mac {
        Mac(pack([self.model.tag(self.id, Model::subject(Kind::Mac, &stamp))]))
    }
}

/// The finaliser of SplitMix64: every bit of the input reaches every bit of the output.
fn scramble(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn pack<const WORDS: usize, const BYTES: usize>(words: [u64; WORDS]) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    for (place, word) in bytes.as_chunks_mut().0.iter_mut().zip(words) {
        *place = word.to_le_bytes();
    }
    bytes
}

fn word(bytes: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[index])
}
