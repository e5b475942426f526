//! A cluster of four with two payers, and a second epoch in which all that can change does.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidelog_core::*;

pub struct Epochs {
    pub founding: Charter,
    /// The founders', by seat.
    pub secrets: Vec<SecretKeys>,
}

pub fn node(id: u16) -> Node {
    let operator = Operator { name: format!("node-{id}"), contact: "Acme Bank".into() };
    let (peer, client) = (format!("node-{id}:7500"), format!("https://node-{id}:7400"));
    Node { id: NodeId(id), operator, addresses: Addresses { peer, client } }
}

/// New keys for a validator, which keep the `coin` share.
pub fn fresh_secrets(seed: u8, coin: [u8; 32]) -> SecretKeys {
    SecretKeys { signing: [seed; 32], voting: [seed; 32], coin, archive: None }
}

pub fn fresh_keys(seed: u8) -> Member {
    fresh_secrets(seed, [0; 32]).member()
}

/// Its secret key is 32 bytes of its id.
pub fn mirror(id: u8) -> Mirror {
    let signing_key = SigningKey::from_bytes(&[id; 32]).verifying_key().to_bytes();
    Mirror::new(node(id.into()), signing_key)
}

/// A payer whose keys are given by their numbers and seeds.
pub fn payer(account: u16, name: &str, keys: &[(u16, u8)]) -> Payer {
    let key = |&(number, seed): &(u16, u8)| NumberedKey {
        number: KeyNumber(number),
        public: PayerKey { secret: [seed; 32] }.public(),
    };
    Payer { account: Account(account), name: name.into(), keys: keys.iter().map(key).collect() }
}

/// Acme with these keys, and Globex as it was founded.
pub fn payers(acmes_keys: &[(u16, u8)]) -> Payers {
    Payers::new([payer(0, "acme", acmes_keys), payer(1, "globex", &[(0, 110)])]).unwrap()
}

pub fn committee(charter: &Charter) -> Arc<Committee> {
    Arc::new(charter.committee(&Rules::for_size(4)).unwrap())
}

/// The signatures of all whose `secrets` these are, in the epoch of `charter`.
pub fn sign(charter: &Charter, secrets: &[SecretKeys], statement: Statement) -> Vec<Ack> {
    let (committee, epoch) = (committee(charter), charter.terms().epoch);
    let keys = secrets.iter().map(|it| Keyring::new(committee.clone(), it).unwrap());
    keys.map(|it| Ack { signer: it.id(), signature: it.sign(&statement), epoch }).collect()
}

impl Epochs {
    pub fn new() -> Self {
        let (protocol, payers) = (Protocol::UNSIGNED, payers(&[(0, 100), (2, 102)]));
        let rules = Rules { protocol, window: 4, leader_views: 3, payers, ..Rules::for_size(4) };
        let (committee, secrets) = deal(4, rules, &mut ChaCha20Rng::seed_from_u64(1)).unwrap();
        let (addresses, operators) = (0..4).map(node).map(|it| (it.addresses, it.operator)).unzip();
        let cluster = Cluster::new(Arc::new(committee), addresses, operators);
        Self { founding: Charter::founding(&cluster), secrets }
    }

    /// Node 7 takes seat 3, mirrors 4 to 6 join, Acme replaces a key, and the protocol rises.
    pub fn second(&self) -> Charter {
        let mut terms = self.founding.draft_next();
        terms.seats[3] = Seat { node: node(7), keys: fresh_keys(7), coin_share: 3 };
        terms.mirrors = Mirrors::new([4, 5, 6].map(mirror).into(), 2).unwrap();
        terms.payers = payers(&[(2, 102), (3, 103)]);
        (terms.protocol, terms.last_node) = (Protocol::SIGNED, NodeId(7));
        terms.first_leader = ValidatorId(1);
        Charter::new(terms).unwrap()
    }

    /// Those of the founder in `seat`.
    pub fn keychain(&self, seat: usize) -> OwnKeys {
        OwnKeys {
            founding: Arc::new(self.founding.clone()),
            secrets: vec![self.secrets[seat].clone()],
        }
    }

    /// The epoch of `next`, as the founder in `seat` enters it.
    pub fn enter(&self, seat: usize, next: &Charter) -> Epoch {
        let (proof, accounts) =
            (handover(&self.founding, &self.secrets[..3], next), Accounts::default());
        Epoch::after(&self.keychain(seat), vec![Arc::new(Handover { proof, accounts })]).unwrap()
    }

    /// Those of the second epoch, by seat.
    pub fn second_secrets(&self) -> Vec<SecretKeys> {
        [&self.secrets[..3], &[fresh_secrets(7, self.secrets[3].coin)]].concat()
    }
}

pub fn approved(present: &Charter, by: &[SecretKeys], next: &Charter) -> ApprovedCharter {
    let approvals = sign(present, by, Statement::Approve { charter: next.hash() });
    ApprovedCharter { charter: next.bytes().clone(), approvals }
}

pub fn handover(present: &Charter, by: &[SecretKeys], next: &Charter) -> HandoverProof {
    let number = BlockNumber(17 * next.terms().epoch);
    let block = Block { number, ..FullBlock::genesis(Thresholds::of(4)).block };
    let signatures =
        sign(present, by, Statement::Handover { block: block.hash(), charter: next.hash() });
    HandoverProof { block, charter: next.bytes().clone(), signatures }
}
