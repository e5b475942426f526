//! Rule Y3 written a second time, for a payer who can lie in any part of a sealed envelope.

use aes_gcm::{AeadInOut, Aes256Gcm, KeyInit};
use curve25519_dalek::MontgomeryPoint;
use hkdf::Hkdf;
use hmac::{Hmac, Mac};
use sha2::Sha256;
use tidelog_core::{Account, Digest, Parties, Sealed, ViewKey, ViewPublicKey};

/// What goes into a sealed envelope. A test changes it before it is put together.
#[derive(Clone, Debug)]
pub struct Draft {
    cluster: Digest,
    account: Account,
    pub clear: Vec<u8>,
    pub salt: Vec<u8>,
    /// The disclosure whose commitment the head has.
    pub committed: [u8; 32],
    pub count: u8,
    /// For each further reader, its wrapping key and the disclosure that it is given.
    pub wraps: Vec<([u8; 32], [u8; 32])>,
    /// The disclosure whose key encrypts the body.
    pub encrypting: [u8; 32],
    pub body: Vec<u8>,
}

fn expand<const N: usize>(key: &[u8], info: &[&[u8]]) -> [u8; N] {
    let mut output = [0; N];
    Hkdf::<Sha256>::from_prk(key).unwrap().expand(&info.concat(), &mut output).unwrap();
    output
}

fn gcm(key: &[u8], associated: &[u8], text: &[u8]) -> Vec<u8> {
    let (cipher, mut text) = (Aes256Gcm::new_from_slice(key).unwrap(), text.to_vec());
    let tag = cipher.encrypt_inout_detached(&[0; 12].into(), associated, (&mut text[..]).into());
    [&text[..], &tag.unwrap()[..]].concat()
}

impl Draft {
    /// An honest payment with no deadline. The `topics` must rise.
    pub fn new(
        (cluster, parties, account): (Digest, &Parties, Account),
        payer: &ViewKey,
        (key, topics, data): (&str, &[&str], &str),
    ) -> Self {
        let pair = |reader: ViewPublicKey| {
            let secret = MontgomeryPoint(reader.0).mul_clamped(payer.secret).0;
            let input = [secret, payer.public().0, reader.0].concat();
            Hkdf::<Sha256>::extract(Some(&cluster.0), &input).0
        };
        let mut clear = [&b"\xfftidekey\x03"[..], &[topics.len() as u8]].concat();
        for topic in topics {
            clear.extend([topic.len() as u8].iter().chain(topic.as_bytes()));
        }
        let length = (key.len() as u16).to_be_bytes();
        let body = [&length, key.as_bytes(), &[0], data.as_bytes()].concat();

        let salts = expand::<32>(&pair(payer.public()), &[b"tidelog/salt/"]);
        let numbers = [account.0.into(), parties.changed_in()].map(u64::to_be_bytes).concat();
        let hash = Hmac::<Sha256>::new_from_slice(&salts).unwrap();
        let hash = hash.chain_update([&numbers[..], &clear, &body].concat()).finalize();
        let salt = hash.into_bytes()[..16].to_vec();

        let topics = topics.iter().map(|it| it.as_bytes());
        let readers = parties.readers(parties.get(&payer.party).unwrap(), topics);
        let disclosure = expand(&pair(readers[0].view_key), &[b"tidelog/payment/", &salt]);
        let wrapping = |reader| expand(&pair(reader), &[b"tidelog/wrap/", &salt]);
        let wraps =
            Vec::from_iter(readers[1..].iter().map(|it| (wrapping(it.view_key), disclosure)));
        let (count, committed, encrypting) = (wraps.len() as u8, disclosure, disclosure);
        Self { cluster, account, clear, salt, committed, count, wraps, encrypting, body }
    }

    pub fn seal(&self) -> Sealed {
        let derive = |disclosure: &[u8]| expand::<64>(disclosure, &[b"tidelog/seal/"]);
        let commitment = &derive(&self.committed)[32..];
        let mut head = [&self.clear, &self.salt, commitment, &[self.count]].concat();
        head.extend(self.wraps.iter().flat_map(|(key, disclosure)| gcm(key, &[], disclosure)));
        let account = u64::from(self.account.0).to_be_bytes();
        let associated = [&self.cluster.0[..], &account, &head].concat();
        let body = gcm(&derive(&self.encrypting)[..32], &associated, &self.body);
        Sealed::parse([head, body].concat().into()).unwrap()
    }
}
