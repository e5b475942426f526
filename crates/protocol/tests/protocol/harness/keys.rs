//! Real keys, dealt once for all tests.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Aggregate, Coin, CoinShare, Committee, Keyring, Rules, Signature, Signer, Statement,
    Thresholds, ValidatorId, Verifier, View, Vote, deal,
};

use super::{FIRST, OTHERS, with_leaders};

pub const THRESHOLDS: Thresholds = Thresholds { n: 4, f: 1, q: 3, k: 2 };

/// The first keys whose coin does not pick validator 0 in views 0 to 2 of the first instance.
static KEYS: LazyLock<Keys> = LazyLock::new(|| {
    let never_wins = |keys: &Keys| (0..3).all(|view| keys.coin(view).winner(THRESHOLDS).0 != 0);
    (0..).map(Keys::deal).find(never_wins).unwrap()
});

struct Keys {
    committee: Arc<Committee>,
    signers: Vec<Arc<dyn Signer>>,
}

impl Keys {
    fn deal(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (committee, secrets) = deal(THRESHOLDS.n, with_leaders(), &mut rng).unwrap();
        let committee = Arc::new(committee);
        let signer = |secrets| Arc::new(Keyring::new(committee.clone(), secrets).unwrap()) as _;
        Self { signers: secrets.iter().map(signer).collect(), committee }
    }

    fn coin(&self, view: u32) -> Coin {
        let statement = Statement::Coin { instance: FIRST, view: View(view) };
        let share =
            |id: u16| (ValidatorId(id), self.signers[usize::from(id)].share(&statement).unwrap());
        self.committee.combine(&OTHERS.map(share)).unwrap()
    }
}

pub fn signer(id: u16) -> Arc<dyn Signer> {
    KEYS.signers[usize::from(id)].clone()
}

/// The coin of a view of the first instance.
pub fn coin(view: u32) -> Coin {
    KEYS.coin(view)
}

pub fn votes(voters: &[u16], statement: Statement) -> Aggregate {
    let vote = |id: &u16| (ValidatorId(*id), signer(*id).vote(&statement));
    KEYS.committee.aggregate(&Vec::from_iter(voters.iter().map(vote))).unwrap()
}

/// The committee with these `rules`, and with the same keys and coins whatever the rules are.
pub fn verifier(rules: Rules) -> Arc<dyn Verifier> {
    Arc::new(WithRules(rules))
}

struct WithRules(Rules);

thread_local!(static CHECKS: Cell<usize> = const { Cell::new(0) });

/// How many signatures, aggregates, shares and coins this test's validator has verified.
pub fn signature_checks() -> usize {
    CHECKS.get()
}

fn count(checks: usize) {
    CHECKS.set(CHECKS.get() + checks);
}

impl Verifier for WithRules {
    fn cluster(&self) -> tidelog_core::Digest {
        KEYS.committee.cluster()
    }

    fn epoch(&self) -> u64 {
        0
    }

    fn thresholds(&self) -> Thresholds {
        KEYS.committee.thresholds()
    }

    fn sizes(&self) -> &tidelog_core::Sizes {
        KEYS.committee.sizes()
    }

    fn party_lists(&self) -> &tidelog_core::PartyLists {
        KEYS.committee.party_lists()
    }

    fn rules(&self) -> &Rules {
        &self.0
    }

    fn verify(&self, signer: ValidatorId, statement: &Statement, signature: &Signature) -> bool {
        count(1);
        KEYS.committee.verify(signer, statement, signature)
    }

    fn aggregate(&self, votes: &[(ValidatorId, Vote)]) -> Option<Aggregate> {
        KEYS.committee.aggregate(votes)
    }

    fn verify_aggregates(&self, claims: &[(Statement, &Aggregate)]) -> bool {
        count(claims.len());
        KEYS.committee.verify_aggregates(claims)
    }

    fn verify_share(&self, signer: ValidatorId, statement: &Statement, share: &CoinShare) -> bool {
        count(1);
        KEYS.committee.verify_share(signer, statement, share)
    }

    fn combine(&self, shares: &[(ValidatorId, CoinShare)]) -> Option<Coin> {
        KEYS.committee.combine(shares)
    }

    fn verify_coin(&self, statement: &Statement, coin: &Coin) -> bool {
        count(1);
        KEYS.committee.verify_coin(statement, coin)
    }
}
