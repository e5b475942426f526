//! Judging a receipt.

use std::fmt::Display;

use anyhow::{Result, anyhow, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};
use tidelog_client::{Error, Reason, text};
use tidelog_core::{Account, Digest, Effect, Envelope, Meaning, Receipt, Timestamp};

use crate::judge::{Doubt, Judge, Malformed, Surroundings, Terms, Undecided, Unproven};
use crate::lines::{account_name, describe, describe_unsigned, one_word, printable};

impl Terms<'_> {
    /// What to say of a text that does not parse.
    pub fn not_a_receipt(&self, problem: &dyn Display) -> anyhow::Error {
        // The parser quotes what it does not know, and a liar may have written that.
        let (name, problem) = (self.name, text::reason(&problem.to_string()));
        anyhow!(Malformed(format!(
            "{name} is not a receipt: {problem}\n\
             remedy: name a file that `submit --receipt` wrote, or the `receipt` of an HTTP answer"
        )))
    }
}

impl<S: Surroundings> Judge<'_, S> {
    /// Has the present members confirm `receipt` if they must, and returns whether they had to.
    pub async fn confirm(&mut self, receipt: &Receipt) -> Result<bool> {
        let epoch = receipt.epoch();
        if !self.must_confirm(epoch) {
            return Ok(false);
        }
        let client = match S::KEEPS_UP {
            true => self.surroundings.connect(&self.cluster).await,
            false => self.present_client().await,
        };
        let confirmed = async { Ok(client?.confirm(receipt).await?) }.await;
        confirmed.map(|()| true).map_err(|error| self.unconfirmed(Doubt::Epoch(epoch), &error))
    }

    async fn fetch_proofs_of(&mut self, epoch: u64) -> Result<()> {
        let client = self.surroundings.connect(&self.cluster).await?;
        self.cluster = client.look_for(|it| it.epoch() >= epoch).await.map_err(S::explain)?;
        Ok(())
    }

    /// What `receipt` proves, unless retired keys have forged it. [`Self::confirm`] rules that out.
    pub async fn verify(&mut self, receipt: &Receipt) -> Result<Meaning> {
        let Terms { name, cluster_file: file, view_keys, may_stay_sealed, .. } = self.terms;
        let (position, epoch) = (receipt.position(), receipt.epoch());
        if epoch > self.cluster.epoch()
            && let Err(error) = self.fetch_proofs_of(epoch).await
        {
            let why = error.to_string();
            bail!(Undecided(format!(
                "{name} is of epoch {epoch}, which {file} does not reach, and the proofs cannot be fetched: {}\n\
                 remedy: run `tidelog charter update` on that file where a validator can be reached",
                why.lines().next().unwrap_or_default()
            )));
        }
        let id = self.cluster.committee.id();
        let meaning = self.cluster.verify(receipt).and_then(|()| receipt.disclosed(&id)).map_err(
            |error| {
                Unproven(format!(
                    "{name} does not prove position {position}: {error}\n\
                 remedy: if {file} is the right cluster, do not count this transaction as saved"
                ))
            },
        )?;
        let Meaning::Sealed(account, sealed, effect) = receipt.meaning()? else {
            return Ok(meaning);
        };
        let opened = view_keys.opener(&self.cluster).judge(position, account, &sealed);
        match opened.map_err(S::explain)? {
            Ok(opened) => Ok(effect.meaning(account, opened.envelope)),
            Err(Reason::Foreign) if may_stay_sealed || receipt.disclosure.is_some() => Ok(meaning),
            Err(Reason::Foreign) => bail!(Unproven(format!(
                "sealed: {name} has no disclosure for position {position}, so it proves no payment\n\
                 remedy: get the receipt from its payer or payee, name their view.keys with --view-keys, \
                 or add --sealed to see who has signed it"
            ))),
            Err(Reason::Broken) => bail!(Unproven(format!(
                "broken: the payment at {position} does not open with these view keys, though it is for their party\n\
                 remedy: do not count it as paid, and tell its payer"
            ))),
        }
    }

    /// The line that says what a verified `receipt` proves.
    pub fn verdict(&self, receipt: Receipt, meaning: Meaning) -> Result<String> {
        let name = self.terms.name;
        let n = self.cluster.charters()[receipt.epoch() as usize].terms().seats.len();
        let payers = self.cluster.payers();
        // It gives the account and the key as text shows them.
        let describe = |account: Account, envelope: &Envelope, object: &mut Value| {
            let payer = payers.name(account).ok_or(Error::UnknownPayer(account))?;
            describe(payer, account, envelope, object);
            anyhow::Ok((
                account_name(payers, payer, account),
                one_word(envelope.key()).into_owned(),
            ))
        };
        let (position, acks, epoch) = (receipt.position(), receipt.acks().len(), receipt.epoch());
        let time = receipt.time();
        let Receipt { slot, index, transaction, .. } = receipt;
        // A payment's id is that of its envelope, whether or not that was sealed.
        let envelope = match &meaning {
            Meaning::Payment(_, it) | Meaning::Cancellation(_, it) | Meaning::Expired(_, it) => {
                it.bytes()
            }
            _ => &transaction,
        };
        let (was_sealed, id) = (*envelope != transaction, Digest::of(envelope));
        let retired = epoch < self.cluster.epoch();
        let mut object = json!({
            "valid": true, "id": id, "slot": slot, "index": index, "acks": acks, "epoch": epoch, "retired": retired,
        });
        time.inspect(|time| object["time"] = time.to_string().into());
        let keys = match (epoch, retired) {
            (0, false) => String::new(),
            (_, false) => format!(" of epoch {epoch}"),
            (_, true) => {
                format!(" of epoch {epoch}, whose keys are retired (--renew gets fresh acks)")
            }
        };
        let saved = format!("saved at {position} with {acks} of {n} acks{keys}");
        let sentence = match meaning {
            Meaning::Plain => format!("valid: {saved}: {}", start_of(&transaction)),
            Meaning::Payment(account, envelope) => {
                let (payer, key) = describe(account, &envelope, &mut object)?;
                if was_sealed {
                    object["data"] = STANDARD.encode(envelope.data()).into();
                }
                let (times, data) =
                    (with_deadline(time, "by", &envelope), start_of(&envelope.data()));
                format!("valid: paid by {payer} under the key {key}{times}, {saved}: {data}")
            }
            Meaning::Cancellation(account, envelope) | Meaning::Expired(account, envelope) => {
                let (payer, key) = describe(account, &envelope, &mut object)?;
                let reason = if envelope.is_cancellation() { "cancellation" } else { "late" };
                (object["cancelled"], object["reason"]) = (true.into(), reason.into());
                // It pays nobody, and a payee's script may only look for its own topic.
                object["topics"] = json!([]);
                let times = with_deadline(time, "after", &envelope);
                format!("cancelled: {payer} pays nothing under the key {key}{times}, {saved}")
            }
            Meaning::Sealed(account, sealed, effect) => {
                let payer = payers.name(account).ok_or(Error::UnknownPayer(account))?;
                let topics = Vec::from_iter(sealed.topics().map(printable));
                object.as_object_mut().map(|it| it.remove("id"));
                // It may be broken for its payee, whose script may only look for its own topic.
                (object["sealed"], object["topics"]) = (true.into(), json!([]));
                (object["payer"], object["account"]) = (payer.into(), json!(account));
                object["sealed_topics"] = json!(topics);
                let what = match effect {
                    Effect::Pays => "an envelope",
                    Effect::Cancels => "a cancellation",
                    Effect::Expires => "an envelope that has missed its deadline",
                };
                let payer = account_name(payers, payer, account);
                format!("sealed: {payer} has signed {what}, {saved}; the receipt has no disclosure")
            }
            Meaning::Unsigned(payment) => {
                ensure!(
                    payment.validity().contains(slot),
                    Unproven(format!(
                        "{name} proves a copy of a payment at {position}, where it is not valid and does not count\n\
                     remedy: do not take it as paid without the receipt of a valid copy"
                    ))
                );
                describe_unsigned(&payment, &mut object);
                // It can have receipts at several positions, so its holder must go by the id.
                let data = start_of(&payment.data());
                format!("valid: payment {id}, which counts once, {saved}: {data}")
            }
        };
        Ok(if self.terms.json { object.to_string() } else { sentence })
    }
}

/// How a payment's `time` stands to its deadline, if it has one.
fn with_deadline(time: Option<Timestamp>, relation: &str, envelope: &Envelope) -> String {
    let Some((time, not_after)) = time.zip(envelope.not_after()) else { return String::new() };
    format!(", ordered at {time}, {relation} its deadline of {not_after}")
}

fn start_of(data: &[u8]) -> String {
    let text = printable(data);
    let more = if text.chars().count() > 60 { "…" } else { "" };
    format!("{text:.60}{more}")
}
