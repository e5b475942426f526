//! Gathers what the witness, the trail and the bucket say into one testimony for the orderer (rule X18).

use parking_lot::Mutex;
use tidelog_protocol::Testimony;
use tidelog_protocol::wire::WitnessStamp;
use tokio::sync::watch;

/// Each part is `None` while the orderer is to wait for it.
#[derive(Default)]
pub(super) struct Parts {
    pub witness: Option<Testimony>,
    pub trail: Option<Vec<WitnessStamp>>,
    /// The note that trails in a bucket, beside a witness in a folder.
    pub bucket: Option<Vec<WitnessStamp>>,
}

pub(super) struct Evidence {
    parts: Mutex<Parts>,
    testimony: watch::Sender<Option<Testimony>>,
}

impl Evidence {
    pub fn new(parts: Parts, testimony: watch::Sender<Option<Testimony>>) -> Self {
        Self { parts: parts.into(), testimony }
    }

    pub fn update(&self, change: impl FnOnce(&mut Parts)) {
        let mut parts = self.parts.lock();
        change(&mut parts);
        let new = parts.testimony();
        self.testimony.send_if_modified(|old| std::mem::replace(old, new) != *old);
    }
}

impl Parts {
    fn testimony(&self) -> Option<Testimony> {
        let (mut testimony, bucket) = (self.witness.clone()?, self.bucket.as_ref()?);
        testimony.stamps.extend(self.trail.as_ref()?.iter().chain(bucket));
        Some(testimony)
    }
}
