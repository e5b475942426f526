//! How a gateway proves to a node's client port that it holds a key of the charter (rule Y7).
//!
//! The two ends agree on [`KEY_PROOF_ALPN`] in a handshake of TLS 1.3, and each derives the same
//! [`Binding`] from it. The gateway then sends one byte, and HTTP/2 follows what that announces:
//!
//! | byte | then |
//! | --- | --- |
//! | 0 | nothing |
//! | 1 | a [`PayerProof`] |
//! | 2 | the port's [`Challenge`], and from the gateway a count and so many [`ViewProof`]s |
//!
//! No other connection has that binding, so a node can use what it is shown nowhere else.

use curve25519_dalek::MontgomeryPoint;
use hkdf::HkdfExtract;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::signature::parse_key;
use crate::view_key::expand;
use crate::{Digest, Hasher, PayerKey, PayerPublicKey, Signature, ViewKey, ViewPublicKey};

/// The name in TLS of HTTP/2 with a proof before it.
pub const KEY_PROOF_ALPN: &[u8] = b"tidelog-key/1";
/// The same at a port that takes more than [`ViewProof::MOST`] proofs.
pub const KEY_PROOFS_ALPN: &[u8] = b"tidelog-key/2";

/// A key by which a charter admits its holder to every client port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MemberKey {
    /// It may submit and read.
    Payer(PayerPublicKey),
    /// It may only read, since supervisors hold copies.
    View(ViewPublicKey),
}

/// What the gateway's first byte announces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyOffer {
    /// It can prove no key just now.
    Nothing = 0,
    /// A [`PayerProof`].
    Payer = 1,
    /// It asks for a [`Challenge`].
    View = 2,
}

impl KeyOffer {
    /// The offer that `byte` stands for.
    pub fn from_byte(byte: u8) -> Option<Self> {
        [Self::Nothing, Self::Payer, Self::View].into_iter().find(|it| *it as u8 == byte)
    }
}

/// A secret that only the two ends of one TLS connection have, from its exporter (RFC 8446, 7.5).
#[derive(Clone, Copy)]
pub struct Binding(pub [u8; 32]);

impl Binding {
    /// The exporter's label. It has no context.
    pub const LABEL: &[u8] = b"EXPORTER-tidelog-key-proof";

    /// The name of its connection, which may be shown to other nodes.
    pub fn digest(&self) -> Digest {
        Hasher::new(b"tidelog/key-proof/").digest(&Digest(self.0)).finish()
    }

    /// The HMAC whose tag only the holders of the secrets of `key` and of `challenge` can make.
    fn mac(&self, shared: MontgomeryPoint, challenge: [u8; 32], key: [u8; 32]) -> Hmac<Sha256> {
        let mut extract = HkdfExtract::<Sha256>::new(Some(&self.digest().0));
        [shared.0, challenge, key].iter().for_each(|input| extract.input_ikm(input));
        let secret = expand::<32>(&extract.finalize().1, &[b"tidelog/key-proof/"]);
        Hmac::new_from_slice(&secret).expect("HMAC takes a key of any length")
    }
}

/// A payer's signature on the names of some connections. A gateway opens many at once, and a slow
/// device could not sign for each before that is given up.
#[derive(Clone)]
pub struct PayerProof {
    /// Who has signed.
    pub key: PayerPublicKey,
    /// On the [digest](Self::digest) of the connections.
    pub signature: Signature,
    /// The [digests](Binding::digest) of their bindings, of which there are at most [`Self::MOST`].
    pub connections: Vec<Digest>,
}

impl PayerProof {
    /// The most connections for one signature.
    pub const MOST: usize = u8::MAX as usize;

    /// That of `key` for the connection with this `binding` alone.
    pub fn new(key: &PayerKey, binding: &Binding) -> Self {
        let connections = vec![binding.digest()];
        Self { key: key.public(), signature: key.sign(&Self::digest(&connections)), connections }
    }

    /// What a payer signs. The label sets it apart from all else that such a key signs.
    pub fn digest(connections: &[Digest]) -> Digest {
        connections.iter().fold(Hasher::new(b"tidelog/key-proofs/"), Hasher::digest).finish()
    }

    /// As it is sent, with the byte that announces it.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (offer, count) = ([KeyOffer::Payer as u8], [self.connections.len() as u8]);
        let mut bytes = [&offer[..], &self.key.0, &self.signature.0, &count].concat();
        bytes.extend(self.connections.iter().flat_map(|it| it.0));
        bytes
    }

    /// The key that it proves on the connection with this `binding`.
    pub fn verify(&self, binding: &Binding) -> Option<MemberKey> {
        let holds = self.connections.contains(&binding.digest())
            && self.signature.is_by(&parse_key(&self.key.0)?, &Self::digest(&self.connections).0);
        holds.then_some(MemberKey::Payer(self.key))
    }
}

/// An X25519 secret that a port makes for one connection. A view key cannot sign, so its holder
/// shows that it can agree on a secret with this one.
pub struct Challenge {
    secret: [u8; 32],
    /// What the port sends.
    pub public: [u8; 32],
}

impl Challenge {
    /// From these `random` bytes.
    pub fn new(random: [u8; 32]) -> Self {
        Self { secret: random, public: MontgomeryPoint::mul_base_clamped(random).0 }
    }
}

/// A public view key, and the tag with which its holder answers a [`Challenge`].
pub struct ViewProof(pub [[u8; 32]; 2]);

impl ViewProof {
    /// The most for one party, and the most that a port checks whatever their keys. A gateway that
    /// has missed a charter cannot know which of its keys is listed, so it proves several.
    pub const MOST: usize = 8;

    /// The answer of `key` to the public half of a `challenge`.
    pub fn new(key: &ViewKey, challenge: [u8; 32], binding: &Binding) -> Self {
        let (public, shared) = (key.public().0, MontgomeryPoint(challenge).mul_clamped(key.secret));
        Self([public, binding.mac(shared, challenge, public).finalize().into_bytes().into()])
    }

    /// The key that it claims to prove.
    pub fn claim(&self) -> MemberKey {
        MemberKey::View(ViewPublicKey(self.0[0]))
    }

    /// The key that it proves on the connection with this `binding`. Anybody can prove a key of
    /// small order, and no charter lists one.
    pub fn verify(&self, challenge: &Challenge, binding: &Binding) -> Option<MemberKey> {
        let [key, tag] = self.0;
        let shared = MontgomeryPoint(key).mul_clamped(challenge.secret);
        let holds = binding.mac(shared, challenge.public, key).verify_slice(&tag).is_ok();
        holds.then(|| self.claim())
    }
}
