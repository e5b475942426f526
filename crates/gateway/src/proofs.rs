//! Receipts by position, and verdicts on receipts and statements: what HTTP and gRPC have in common.
//!
//! None of this uses the folder, or a connection or a turn that a payment needs.

use std::cell::OnceCell;
use std::io::{self, BufReader, Read, Write};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::StreamExt;
use futures::stream::BoxStream;
use tidelog_client::{Client, Error};
use tidelog_core::{Cluster, Position, Receipt, Signers, decode_text};
use tidelog_listener::{Budget, Charge};
use tidelog_verdict::{Judge, Malformed, Surroundings, Terms, Unproven, parse};
use tokio::runtime::Handle;
use tokio::task::{coop, spawn_blocking};
use tokio::time::timeout;

use crate::Refusal;
use crate::budget::{Pool, TURN_WAIT, Turn, Upstream};

/// The most that a receipt may have, to be verified here.
pub const RECEIPT_BYTES: usize = 16_000_000;
/// The same for a verdict, and for a statement that is one message of gRPC.
pub const VERDICT_BYTES: usize = 256_000_000;
/// So many bytes show whether a proof is meant as a statement.
pub const START_BYTES: usize = 64;
/// The verdicts of all applications that have a thread. Most of the 512 are left to the disks.
pub const THREADS: usize = 128;

/// Those of one application.
pub struct Proofs {
    pub upstream: Upstream,
    pub threads: Arc<Pool>,
    /// Statements must be attested by these, or else by the listed mirrors.
    pub signers: Option<Signers>,
}

/// What an application asks a verdict on.
pub enum Proof {
    Receipt(Bytes),
    /// It is judged as it arrives, and so may have any size.
    Statement(BoxStream<'static, Result<Bytes, Refusal>>),
}

impl Proof {
    pub fn receipt(text: Bytes) -> Result<Self, Refusal> {
        (text.len() <= RECEIPT_BYTES).then_some(Self::Receipt(text)).ok_or(Refusal::ProofTooLarge)
    }
}

/// What `tidelog verify --json` prints of a proof that holds.
pub struct Verdict {
    pub lines: String,
    pub is_of_statement: bool,
}

impl Proofs {
    /// It has a disclosure if the gateway's view keys open its payment.
    pub async fn receipt(&self, position: Position) -> Result<Receipt, Refusal> {
        self.upstream.ask(|| self.upstream.client.receipt(position)).await?.map_err(|error| {
            match error {
                Error::NotFound { .. } => Refusal::NoReceipt(error.to_string()),
                error => error.into(),
            }
        })
    }

    /// Judges `proof` as the gateway's own party, and charges `verdicts` for what that writes. It
    /// takes a thread, which keeps `held`, since it goes on when its caller hangs up.
    pub async fn verify(
        self,
        proof: Proof,
        may_stay_sealed: bool,
        verdicts: &Arc<Budget>,
        held: impl Send + 'static,
    ) -> Result<Verdict, Refusal> {
        let thread = timeout(TURN_WAIT, self.threads.take(self.upstream.application, 1)).await;
        let (held, runtime) = ((held, thread.map_err(|_| Refusal::Busy)?), Handle::current());
        let out = Charging { text: Vec::new(), charge: verdicts.overdraw(0) };
        let judge = move || (runtime.block_on(self.judge(proof, may_stay_sealed, out)), held).0;
        let verdict = spawn_blocking(judge).await;
        verdict.map_err(|_| Refusal::Interrupted("the gateway is stopping".into()))?
    }

    async fn judge(
        &self,
        proof: Proof,
        may_stay_sealed: bool,
        mut out: Charging,
    ) -> Result<Verdict, Refusal> {
        let client = &self.upstream.client;
        let terms = Terms {
            name: "the body",
            cluster_file: "the gateway's cluster file",
            view_keys: client.view_keys(),
            may_stay_sealed,
            accepts_retired_keys: false,
            json: true,
        };
        let judging = Judging { proofs: self, turn: OnceCell::new() };
        let mut judge = Judge::new(client.cluster(), terms, &judging);
        match proof {
            Proof::Receipt(proof) => {
                let judge = async {
                    let mut text = String::new();
                    let read = decode_text(&proof[..]).read_to_string(&mut text);
                    read.map_err(|it| terms.not_a_receipt(&it))?;
                    let receipt = parse(&text).map_err(|it| terms.not_a_receipt(&it))?;
                    let meaning = judge.verify(&receipt).await?;
                    judge.confirm(&receipt).await?;
                    judge.verdict(receipt, meaning)
                };
                Ok(Verdict { lines: judge.await.map_err(refusal)? + "\n", is_of_statement: false })
            }
            Proof::Statement(parts) => {
                let mut upload = Upload { parts, rest: Bytes::new(), failure: None };
                let text = BufReader::new(decode_text(&mut upload));
                if let Err(error) = judge.statement(text, &mut out).await {
                    drop(out);
                    let refusal = upload.failure.clone().unwrap_or_else(|| refusal(error));
                    // A client that is still sending would see a broken connection instead.
                    _ = io::copy(&mut upload.take(VERDICT_BYTES as u64), &mut io::sink());
                    return Err(refusal);
                }
                let lines = String::from_utf8(out.text).expect("JSON is text");
                Ok(Verdict { lines, is_of_statement: true })
            }
        }
    }
}

/// A statement that is arriving. Reading it blocks.
struct Upload {
    parts: BoxStream<'static, Result<Bytes, Refusal>>,
    rest: Bytes,
    failure: Option<Refusal>,
}

impl Read for Upload {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.rest.is_empty() && self.failure.is_none() {
            // The judge never yields to tokio meanwhile, which would renew its task's budget.
            match futures::executor::block_on(coop::unconstrained(self.parts.next())) {
                Some(Ok(part)) => self.rest = part,
                Some(Err(refusal)) => self.failure = Some(refusal),
                None => return Ok(0),
            }
        }
        self.failure.clone().map_or(Ok(()), |it| Err(io::Error::other(it)))?;
        (&mut self.rest).reader().read(buffer)
    }
}

/// A verdict that is being written. None of it is sent before its end, which decides its status.
struct Charging {
    text: Vec<u8>,
    charge: Charge,
}

impl Write for Charging {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.text.len() + bytes.len();
        if length > VERDICT_BYTES {
            return Err(io::Error::other(Refusal::ProofTooLarge));
        }
        if !self.charge.try_resize(length) {
            return Err(io::Error::other(Refusal::Busy));
        }
        self.text.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// One verdict. It takes a turn only if it must ask the nodes, which is after its upload.
struct Judging<'a> {
    proofs: &'a Proofs,
    turn: OnceCell<Turn>,
}

impl Surroundings for Judging<'_> {
    const KEEPS_UP: bool = true;

    async fn connect(&self, _: &Cluster) -> anyhow::Result<Client> {
        if self.turn.get().is_none() {
            let mut turn = self.proofs.upstream.turn();
            while turn.run(false, async {}).await?.is_none() {}
            _ = self.turn.set(turn);
        }
        Ok(self.proofs.upstream.client.clone())
    }

    fn signers(&self, _: &Cluster) -> anyhow::Result<Option<Signers>> {
        Ok(self.proofs.signers.clone())
    }

    fn explain(error: Error) -> anyhow::Error {
        error.into()
    }
}

/// Why a proof gets no verdict. The judge's own remedies name the flags of a command, and are left out.
/// Only a finding about the proof itself is final.
fn refusal(error: anyhow::Error) -> Refusal {
    let own = error.downcast_ref::<io::Error>().and_then(|it| it.get_ref()?.downcast_ref());
    if let Some(refusal) = own {
        return Refusal::clone(refusal);
    }
    let problem = error.to_string().lines().next().unwrap_or_default().to_owned();
    match error.downcast_ref::<Error>() {
        Some(Error::Forged(_)) => Refusal::Unproven(problem),
        Some(error) => error.clone().into(),
        None if error.is::<Unproven>() => Refusal::Unproven(problem),
        None if error.is::<Malformed>() => {
            Refusal::Invalid(format!("{problem}; send one receipt or one statement, unchanged"))
        }
        None => Refusal::Cluster(problem),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_of_no_known_kind_is_no_verdict() {
        assert!(matches!(refusal(anyhow::anyhow!("it cannot tell")), Refusal::Cluster(_)));
    }
}
