//! Logs that no gateway would write: signed batches made by hand, and unsigned payments.

use std::time::Duration;

use bytes::Bytes;
use tidelog_client::{Client, Options};
use tidelog_core::{
    Batch, CarryEvent, Counting, Digest, Envelope, OrderProof, PayerSigner, Payment, Placement,
    Slot, Timestamp, ValidatorId, Validity, read_toml,
};

use crate::harness::{Cluster, TIMEOUT};

/// An unsigned payment that is valid in the first thousand slots.
pub fn unsigned(key: &str, topic: &str, data: &str) -> Bytes {
    let validity = Validity { expiry: Slot(999), lifetime: 1000 };
    Payment::new(validity, key.as_bytes(), [topic], data.as_bytes()).unwrap().bytes().clone()
}

pub fn payment(key: &str, topic: &str, data: &str) -> Bytes {
    Envelope::payment(key.as_bytes(), [topic], data.as_bytes()).unwrap().bytes().clone()
}

/// A payment of 1 that must count by `not_after`.
pub fn due(key: &str, topic: &str, not_after: &str) -> Bytes {
    let not_after = Some(not_after.parse().unwrap());
    Envelope::payment_by(not_after, key.as_bytes(), [topic], b"1").unwrap().bytes().clone()
}

pub fn cancellation(key: &str) -> Bytes {
    Envelope::cancellation(key.as_bytes()).unwrap().bytes().clone()
}

/// The only writer of one account's chain. It sends through validator 1.
pub struct Writer {
    file: tidelog_core::Cluster,
    signer: PayerSigner,
    chain: Digest,
    /// The milliseconds that each batch claims to follow the one before.
    pub elapsed: u64,
}

impl Writer {
    /// Takes over the account of `payer-NUMBER`, which must be unused.
    pub fn new(cluster: &Cluster, number: u16) -> Self {
        let file = tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap();
        let key = read_toml(&cluster.path(&format!(".tidelog/payer-{number}/payer.key")), "");
        let signer =
            PayerSigner::new(&Counting::of(&**file.charter().signers()), &key.unwrap()).unwrap();
        let mut writer = Self { file, signer, chain: Digest::ZERO, elapsed: 0 };
        writer.extend(&[]);
        writer
    }

    /// Has a batch of `transactions` count, and returns its slot.
    pub fn extend(&mut self, transactions: &[Bytes]) -> Slot {
        self.cheat(transactions, transactions)
    }

    /// The same, but it signs the topics root of a batch of `shown`.
    pub fn cheat(&mut self, transactions: &[Bytes], shown: &[Bytes]) -> Slot {
        let OrderProof { header, before, slot, .. } = self.order(self.chain, transactions, shown);
        let charter = self.file.charter();
        let counting = Counting::of(&**charter.signers());
        self.chain = header.payer().unwrap().chain_after(&counting, &before.expect("it counts"));
        slot
    }

    /// Has a batch ordered that does not extend the chain, as that of an outdated gateway.
    pub fn fork(&self, transactions: &[Bytes]) -> Slot {
        let order = self.order(Digest(rand::random()), transactions, transactions);
        assert_eq!(order.before, None);
        order.slot
    }

    fn order(&self, previous: Digest, transactions: &[Bytes], shown: &[Bytes]) -> OrderProof {
        let (charter, batch) = (self.file.charter(), Batch::of(transactions).unwrap());
        let counting = Counting::of(&**charter.signers());
        let sign = |batch: &Batch| {
            self.signer.sign(
                &counting,
                Placement {
                    counter: 1,
                    previous,
                    elapsed: self.elapsed,
                    // The earliest there is, so that it waits for no clock that a test has set.
                    timestamp: Timestamp::at(Duration::ZERO),
                    height: 0,
                },
                batch,
            )
        };
        let mut signed = sign(&batch);
        signed.header.part.topics = sign(&Batch::of(shown).unwrap()).header.part.topics;
        signed.header = self.signer.sign_header(&counting, signed.header);
        let carry = async {
            let client = Client::of(self.file.clone(), Options::default()).unwrap();
            let mut carrier = client.chains().carry(ValidatorId(1)).unwrap();
            carrier.send(signed.clone());
            loop {
                match carrier.next().await.unwrap() {
                    CarryEvent::Ordered(_, order) => return *order,
                    CarryEvent::Dropped(..) => carrier.send(signed.clone()),
                    _ => {}
                }
            }
        };
        block_on(async { tokio::time::timeout(TIMEOUT, carry).await.unwrap() })
    }
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}
