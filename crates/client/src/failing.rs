//! Which validators are known to be failing, so that no request waits for one while another could answer.
//!
//! A validator is failing from when a request to it is not answered, or a stream of submissions to it
//! breaks or falls silent, until it answers again. It is then asked last. To learn when it is back,
//! whoever passes it over sends it a probe, for which nobody waits.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::ValidatorId;

/// Clones share what they know.
#[derive(Clone, Default)]
pub(crate) struct Failing(
    /// For each failing validator, whether a probe is on its way.
    Arc<Mutex<HashMap<ValidatorId, bool>>>,
);

impl Failing {
    pub fn add(&self, validator: ValidatorId) {
        self.0.lock().entry(validator).or_default();
    }

    pub fn remove(&self, validator: ValidatorId) {
        self.0.lock().remove(&validator);
    }

    pub fn has(&self, validator: ValidatorId) -> bool {
        self.0.lock().contains_key(&validator)
    }

    /// Asks `validator` in the background whether it `answers` again, unless that is under way.
    pub fn probe(
        &self,
        validator: ValidatorId,
        answers: impl Future<Output = bool> + Send + 'static,
    ) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        if self.0.lock().get_mut(&validator).is_none_or(|probing| std::mem::replace(probing, true))
        {
            return;
        }
        let failing = self.clone();
        runtime.spawn(async move {
            if answers.await {
                failing.remove(validator);
            } else {
                failing.0.lock().entry(validator).and_modify(|probing| *probing = false);
            }
        });
    }
}
