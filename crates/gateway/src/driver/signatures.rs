//! The signature that the machine waits for. The thread goes on with all else meanwhile.

use std::future::pending;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidelog_core::{Digest, Signature};

use crate::Refusal;
use crate::signing_key::SigningKey;

pub struct Signatures {
    key: SigningKey,
    wanted: Option<(Digest, BoxFuture<'static, Signature>)>,
}

impl Signatures {
    pub fn new(key: SigningKey) -> Self {
        Self { key, wanted: None }
    }

    /// Has `digest` signed, in place of any other.
    pub fn want(&mut self, digest: Option<Digest>) {
        if self.wanted.as_ref().map(|it| it.0) != digest {
            self.wanted = digest.map(|it| (it, self.key.clone().sign_batch(it).boxed()));
        }
    }

    /// Waits for that signature. This may be cancelled without loss.
    pub async fn next(&mut self) -> (Digest, Signature) {
        let Some((digest, signing)) = &mut self.wanted else { return pending().await };
        let signed = (*digest, signing.await);
        self.wanted = None;
        signed
    }

    pub fn trouble(&self) -> Option<Refusal> {
        self.key.trouble()
    }
}
