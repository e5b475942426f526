//! The options of `tidelog charter draft`.

use std::fmt::Display;
use std::path::PathBuf;
use std::str::FromStr;

use tidelog_ceremony::charter::{Change, PartyChange, PayerChange, RetentionChange};
use tidelog_core::{KeyNumber, Protocol, ValidatorId};

use crate::access::Access;
use crate::key_retention::seconds;

#[derive(clap::Args)]
pub struct Args {
    /// Give a seat the new holder or the new keys in a .member file
    #[arg(long, value_name = "SEAT=FILE", value_parser = pair::<u16, PathBuf>)]
    seat: Vec<(u16, PathBuf)>,
    /// Add a seat after the last, for the newcomer of this .member file. That takes a new coin
    #[arg(long, value_name = "FILE")]
    add_seat: Vec<PathBuf>,
    /// Remove this seat, which must be among the last. That takes a new coin
    #[arg(long, value_name = "SEAT")]
    remove_seat: Vec<u16>,
    /// Take nothing more from this validator, which leaves or has left: not even what it has accepted
    #[arg(long, value_name = "NAME")]
    expel: Vec<String>,
    /// Add the mirror of this .member file
    #[arg(long, value_name = "FILE")]
    add_mirror: Vec<PathBuf>,
    /// Take the mirror with this name off the list
    #[arg(long, value_name = "NAME")]
    remove_mirror: Vec<String>,
    /// Add the shard of this .member file to the mirror that it names
    #[arg(long, value_name = "FILE")]
    add_shard: Vec<PathBuf>,
    /// Take the shard with this name off its mirror, whose other shards then fetch what it held
    #[arg(long, value_name = "NAME")]
    remove_shard: Vec<String>,
    /// How many mirrors must agree for a read by topic. With 0, readers rely on validators that download
    #[arg(long, value_name = "N")]
    agree: Option<u8>,
    /// Give a node a new address for its peers
    #[arg(long, value_name = "NAME=HOST:PORT", value_parser = pair::<String, String>)]
    peer: Vec<(String, String)>,
    /// Give a node a new address for its clients
    #[arg(long, value_name = "NAME=URL", value_parser = pair::<String, String>)]
    client: Vec<(String, String)>,
    /// Say whom to call about a node
    #[arg(long, value_name = "NAME=TEXT", value_parser = pair::<String, String>)]
    contact: Vec<(String, String)>,
    /// Add the accounts of this .payer file, which `tidelog found payer` writes
    #[arg(long, value_name = "FILE")]
    add_payer: Vec<PathBuf>,
    /// Replace all keys of an account with those of a .payer file. ACCOUNT is its number or its payer's name
    #[arg(long, value_name = "ACCOUNT=FILE", value_parser = pair::<String, PathBuf>)]
    payer_keys: Vec<(String, PathBuf)>,
    /// Strike off the key of an account that has this number, or `all` of them. With `all`, ACCOUNT can also name a party that is only paid
    #[arg(long, value_name = "ACCOUNT=NUMBER", value_parser = struck_key)]
    strike_key: Vec<(String, Option<KeyNumber>)>,
    /// Add the party of this .party file, which `tidelog view-key new` writes, or give it that view key and those topics too
    #[arg(long, value_name = "FILE", num_args = 1..)]
    party: Vec<PathBuf>,
    /// Whether gateways refuse a payment with a topic that no party owns [default: as it is, or true once a cluster that has paid in the clear lists parties]
    #[arg(long, value_name = "true|false")]
    refuse_other_topics: Option<bool>,
    /// How long gateways must remember an idempotency key, such as 72h: by default, or for one account
    #[arg(long, value_name = "[ACCOUNT=]TIME", value_parser = retention)]
    key_retention: Vec<(Option<String>, u32)>,
    /// Raise the version of the protocol. In a cluster of an earlier release, 5 drafts the cut-over
    #[arg(long, value_name = "N")]
    protocol: Option<u16>,
    #[command(flatten)]
    pub access: Access,
}

impl TryFrom<Args> for (Access, Change) {
    type Error = anyhow::Error;

    fn try_from(args: Args) -> anyhow::Result<Self> {
        let mut key_retention = RetentionChange::default();
        for (account, seconds) in args.key_retention {
            match account {
                Some(account) => key_retention.accounts.push((account, seconds)),
                None => anyhow::ensure!(
                    key_retention.default.replace(seconds).is_none(),
                    "--key-retention gives two defaults\nremedy: leave one out"
                ),
            }
        }
        let change = Change {
            seats: args.seat.into_iter().map(|(seat, file)| (ValidatorId(seat), file)).collect(),
            add_seats: args.add_seat,
            remove_seats: args.remove_seat.into_iter().map(ValidatorId).collect(),
            expel: args.expel,
            coin_key: None,
            add_mirrors: args.add_mirror,
            remove_mirrors: args.remove_mirror,
            add_shards: args.add_shard,
            remove_shards: args.remove_shard,
            agree: args.agree,
            peers: args.peer,
            clients: args.client,
            contacts: args.contact,
            payers: PayerChange {
                add: args.add_payer,
                replace: args.payer_keys,
                strike: args.strike_key,
            },
            parties: PartyChange {
                parties: args.party,
                refuse_other_topics: args.refuse_other_topics,
            },
            key_retention,
            protocol: args.protocol.map(Protocol),
        };
        Ok((args.access, change))
    }
}

fn pair<K: FromStr<Err: Display>, V: FromStr<Err: Display>>(text: &str) -> Result<(K, V), String> {
    let parts = text.split_once('=').filter(|(_, value)| !value.is_empty());
    let (key, value) = parts.ok_or("it needs two parts, with = between them")?;
    Ok((parse(key)?, parse(value)?))
}

fn struck_key(text: &str) -> Result<(String, Option<KeyNumber>), String> {
    let (account, key): (String, String) = pair(text)?;
    Ok((account, (key != "all").then(|| parse(&key).map(KeyNumber)).transpose()?))
}

fn retention(text: &str) -> anyhow::Result<(Option<String>, u32)> {
    match text.split_once('=') {
        Some((account, time)) => Ok((Some(account.into()), seconds(time)?)),
        None => Ok((None, seconds(text)?)),
    }
}

fn parse<T: FromStr<Err: Display>>(text: &str) -> Result<T, String> {
    text.parse().map_err(|error| format!("{text:?}: {error}"))
}
