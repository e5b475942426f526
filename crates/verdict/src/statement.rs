//! Judging a statement (rule X20).

use std::io::{BufRead, ErrorKind, Read, Write};

use anyhow::{Result, anyhow, bail, ensure};
use serde_json::json;
use tidelog_client::{Entry, Error, Origin, Reason, Select, text};
use tidelog_core::{
    Account, Digest, Hasher, Heading, Opened, Position, Sealed, Signers, StatedPayment,
    StatementChecker, StatementError, StatementLine, Timestamp, codec, decode_text,
};

use crate::judge::{Doubt, Judge, Malformed, Surroundings, Terms, Undecided, Unproven};
use crate::lines::{one_word, print_entry, printable};
use crate::strict_json::parse;

/// Whether a file that begins with `start` is meant as a statement.
pub fn is_statement(start: &[u8]) -> bool {
    let mut text = Vec::new();
    // Reading from memory cannot fail.
    let _ = decode_text(start).read_to_end(&mut text);
    let rest = text.trim_ascii_start().strip_prefix(b"{");
    rest.is_some_and(|it| it.trim_ascii_start().starts_with(b"\"statement\""))
}

impl<S: Surroundings> Judge<'_, S> {
    /// Prints each payment of the statement in `text` once it is proven, and at the end that they are all.
    pub async fn statement(&mut self, mut text: impl BufRead, mut out: impl Write) -> Result<()> {
        let Terms { name, view_keys, may_stay_sealed, json, .. } = self.terms;
        let unproven = |error: StatementError| {
            let signers =
                "name the --signers that you rely on, and have the statement made with the same";
            let remedy = match error {
                StatementError::NoSigners | StatementError::Signers(_) => {
                    let doubt = format!("{name} cannot be judged: {error}\nremedy: {signers}");
                    return anyhow!(Undecided(doubt));
                }
                StatementError::Unattested(_) => signers,
                _ => {
                    "if --cluster is the right cluster's file, do not rely on this statement, and ask for a new one"
                }
            };
            anyhow!(Unproven(format!(
                "{name} is not a true and complete statement: {error}\nremedy: {remedy}"
            )))
        };
        let Some(StatementLine::Statement(heading)) = next_line(name, &mut text)? else {
            return Err(unproven(StatementError::Misplaced));
        };
        // The handovers at its start may have added the signers.
        let mut lines = std::iter::from_fn(|| next_line(name, &mut text).transpose()).peekable();
        let mut checker = StatementChecker::new((*self.cluster).clone(), None, heading.clone())
            .map_err(unproven)?;
        while let Some(line) = lines.next_if(|it| matches!(it, Ok(StatementLine::Handover(_)))) {
            checker.take(line?).map_err(unproven)?;
        }
        let chosen = self.surroundings.signers(checker.cluster())?;
        checker.choose(chosen.clone());
        let (mut count, mut unopened, mut stated) = (0_u64, 0_u64, Digest::ZERO);
        for line in lines {
            let payments = checker.take(line?).map_err(unproven)?;
            let (payers, mut opener) =
                (checker.cluster().payers(), view_keys.opener(checker.cluster()));
            for StatedPayment { position, time, account, transaction, envelope, disclosure } in
                payments
            {
                stated = add_to_digest(stated, (position, time, Some(account)), &transaction);
                let name = payers.name(account).ok_or(Error::UnknownPayer(account))?.into();
                let own = Sealed::parse(transaction.clone())
                    .map(|it| opener.judge(position, account, &it).map(|opened| (it, opened)));
                // What is broken for the verifier's own party has not paid it, whatever is disclosed.
                let origin = match (own.transpose().map_err(S::explain)?, envelope) {
                    (Some((_, Ok(Opened { envelope, disclosure }))), _) => {
                        Origin::Payer { name, account, envelope, disclosure: Some(disclosure) }
                    }
                    (None | Some((_, Err(Reason::Foreign))), Some(envelope)) => {
                        Origin::Payer { name, account, envelope, disclosure }
                    }
                    (Some((_, Err(Reason::Foreign))), None) if !may_stay_sealed => {
                        bail!(Unproven(format!(
                            "sealed: the statement does not disclose the payment at {position}, so it may hide one\n\
                     remedy: have the topic's owner make the statement, name its view.keys with \
                     --view-keys, or add --sealed to go on without that payment's contents"
                        )))
                    }
                    (Some((sealed, Err(reason))), _) => {
                        Origin::Unreadable { name, account, sealed, reason }
                    }
                    (None, None) => unreachable!("a payment is clear or sealed"),
                };
                let entry = Entry { position, time, transaction, origin };
                print_entry(&mut out, &entry, payers, json, true)?;
                *(if entry.reason().is_some() { &mut unopened } else { &mut count }) += 1;
            }
        }
        let epoch = checker.finish().map_err(unproven)?;
        self.cluster = checker.cluster().clone().into();
        let retired_signer = checker.retired_signer().filter(|_| !self.terms.accepts_retired_keys);
        let retired_acks = self.must_confirm(epoch).then_some(Doubt::Epoch(epoch));
        if let Some(doubt) = retired_acks.or(retired_signer.map(Doubt::Signer)) {
            let read = self.read_again(chosen, &heading).await;
            ensure!(
                read.map_err(|error| self.unconfirmed(doubt, &error))? == stated,
                Unproven(format!(
                    "the log has other payments in that period, so {name} is forged\n\
             remedy: do not count any of its payments; retired keys have leaked"
                ))
            );
        }
        let Heading { topic, since, until, .. } = heading;
        let retired = epoch < checker.cluster().epoch();
        if json {
            let (topic, since, until) = (printable(&topic), since.to_string(), until.to_string());
            let mut verdict = json!({
                "valid": true, "topic": topic, "since": since, "until": until, "payments": count, "epoch": epoch,
                "retired": retired,
            });
            if unopened > 0 {
                verdict["sealed"] = unopened.into();
            }
            writeln!(out, "{verdict}")?;
        } else {
            let keys = match retired {
                true => {
                    format!(
                        ", by the retired keys of epoch {epoch} (a new statement has fresh acks)"
                    )
                }
                false => String::new(),
            };
            let (topic, noun) = (one_word(&topic), if count == 1 { "payment" } else { "payments" });
            let sealed =
                if unopened > 0 { format!(" and {unopened} still sealed") } else { String::new() };
            writeln!(
                out,
                "valid and complete: the topic {topic} has {count} {noun}{sealed} from {since} until {until}{keys}"
            )?;
        }
        Ok(out.flush()?)
    }

    /// The digest of the payments that the present members prove for the topic and the period of `heading`.
    async fn read_again(&mut self, chosen: Option<Signers>, heading: &Heading) -> Result<Digest> {
        let (topic, since, until) =
            (Some(heading.topic.clone()), Some(heading.since), Some(heading.until));
        let mut client = self.present_client().await?.without_view_keys()?;
        if let Some(chosen) = chosen {
            client = client
                .confirming(&Vec::from_iter(chosen.iter().map(|it| it.id)), chosen.agree())?;
        }
        let (mut reader, mut digest) = (
            client.entries(Select { topic, since, until, ..Select::default() }).afresh(),
            Digest::ZERO,
        );
        while let Some(page) = reader.next().await {
            for it in page?.into_all() {
                digest =
                    add_to_digest(digest, (it.position, it.time, it.account()), &it.transaction);
            }
        }
        ensure!(reader.is_period_over(), "the period is not over");
        Ok(digest)
    }
}

fn add_to_digest(
    before: Digest,
    fields: (Position, Option<Timestamp>, Option<Account>),
    transaction: &[u8],
) -> Digest {
    Hasher::new(&before.0).bytes(&codec::encode(&fields)).bytes(transaction).finish()
}

/// The next line that is not blank.
fn next_line(name: &str, text: &mut impl BufRead) -> Result<Option<StatementLine>> {
    let malformed = |problem: &dyn std::fmt::Display| {
        let problem = text::reason(&problem.to_string());
        anyhow!(Malformed(format!(
            "{name} is not a statement: {problem}\nremedy: name a file that `statement` printed, unchanged"
        )))
    };
    let mut line = String::new();
    while line.trim_ascii().is_empty() {
        line.clear();
        let length = text.take(StatementLine::MAX_BYTES as u64 + 1).read_line(&mut line).map_err(
            |error| match error.kind() {
                ErrorKind::InvalidData => malformed(&error),
                _ => anyhow!("cannot read {name}: {error}\nremedy: mend that, and verify it again"),
            },
        )?;
        ensure!(length <= StatementLine::MAX_BYTES, malformed(&"a line has more than 64 MiB"));
        if length == 0 {
            return Ok(None);
        }
    }
    parse(&line).map(Some).map_err(|it| malformed(&it))
}
