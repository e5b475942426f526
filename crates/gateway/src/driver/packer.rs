//! The thread that seals and codes large batches. The driver goes on with all else meanwhile.

use std::future::pending;
use std::sync::mpsc;
use std::thread::Builder;

use tidelog_chain::{Packed, Packing};
use tokio::sync::oneshot;

use crate::Error;

/// Its thread ends once this is dropped and its batch is packed.
pub struct Packer {
    /// The machine asks for one batch at a time.
    work: mpsc::Sender<(Packing, oneshot::Sender<Packed>)>,
    result: Option<oneshot::Receiver<Packed>>,
}

impl Packer {
    pub fn start() -> Result<Self, Error> {
        let (work, queue) = mpsc::channel::<(Packing, oneshot::Sender<_>)>();
        let pack = || queue.into_iter().for_each(|(it, result)| drop(result.send(it.pack())));
        Builder::new().name("packer".into()).spawn(pack).map_err(Error::Thread)?;
        Ok(Self { work, result: None })
    }

    pub fn begin(&mut self, packing: Packing) {
        let (sender, result) = oneshot::channel();
        // If the thread is gone, `next` says so.
        let _ = self.work.send((packing, sender));
        self.result = Some(result);
    }

    /// Waits for that batch. This may be cancelled without loss.
    pub async fn next(&mut self) -> Result<Packed, Error> {
        let Some(result) = &mut self.result else { return pending().await };
        let packed = result.await.map_err(|_| Error::Stopped);
        self.result = None;
        packed
    }
}
