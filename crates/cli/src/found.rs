//! `tidelog found`: one firm's part in founding a cluster with no trusted party, and in changing its mirrors.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use indicatif::{DecimalBytes, HumanCount};
use tidelog_ceremony::{
    Application, Founded, Founder, MirrorChange, NewCoin, change_mirrors, enrol, enrol_mirror,
    enrol_payer, enrol_payer_with_devices, gather_payers, mirrors_fingerprint,
};
use tidelog_core::{
    Addresses, Cluster, LaneRates, Mirrors, Node, NodeId, Operator, Party, Payers, Rules,
    Thresholds,
};
use tidelog_node::found::add_payers;

use crate::key_retention;
use crate::payer_key_choice::with_devices;

const DAY_SECONDS: u64 = 86_400;

#[derive(clap::Args)]
pub struct Args {
    /// This validator's, payer's or mirror's own folder, which holds its secrets [default: validator, payer or mirror]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// The folder of files that members hand each other, which holds no secret
    #[arg(long, global = true, default_value = "exchange", value_name = "DIR")]
    exchange: PathBuf,
    /// Ignore this member's file in this step; it stays a validator
    #[arg(long, global = true, value_name = "NAME")]
    without: Vec<String>,
    /// Take steps 2 to 5 among the validators of this drafted charter, to give it a new key for the coin
    #[arg(long, global = true, value_name = "FILE")]
    charter: Option<PathBuf>,
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Step 1: make this validator's keys
    Enrol {
        /// A name for this validator, by which all members will know it
        name: String,
        /// Whom the other members should call about it, such as "Acme Bank, +1 555 0100"
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        contact: String,
        /// Its lane's quota of transactions a second: about twice its busiest second
        #[arg(long, value_name = "N")]
        tx_per_s: Option<u64>,
        /// Its lane's quota of megabytes a second: about twice its busiest second
        #[arg(long, value_name = "MB")]
        mb_per_s: Option<f64>,
        /// How long gateways must remember an idempotency key. The cluster gets the longest that any founder names
        #[arg(long, default_value = "24h", value_name = "TIME", value_parser = key_retention::seconds)]
        key_retention: u32,
        /// Where other validators will reach it
        #[arg(long, value_name = "HOST:PORT")]
        peer: String,
        /// Where clients will reach it
        #[arg(long, value_name = "URL")]
        client: String,
    },
    /// Beside step 1: make a payer's keys
    Payer {
        /// The name that payees will see
        name: String,
        /// How many accounts it has. Each is served by gateways of its own
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=64))]
        accounts: u16,
        /// Use the signing key with this pkcs11: URI in an HSM, instead of making one. Repeat it
        /// for each further account
        #[arg(long, value_name = "URI", conflicts_with = "accounts")]
        payer_key: Vec<PathBuf>,
        /// How many spare keys each account has, to keep offline
        #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..Payers::MAX_KEYS as i64))]
        spares: u8,
        /// A topic that it owns beside its name, so that it can read what is paid there. One that
        /// ends in * stands for all that begin so. It can be repeated
        #[arg(long, value_name = "T")]
        topic: Vec<String>,
    },
    /// Step 2: deal every member an encrypted share
    Deal,
    /// Step 3: check and approve the shares dealt to this member
    Check,
    /// Step 4: publish the approvals of this member's dealing
    Close,
    /// Step 5: write the cluster file and this validator's configuration
    Finish,
    /// Add the enrolled payers to the file of a cluster that was founded with none
    AddPayers {
        /// The cluster file
        cluster: PathBuf,
    },
    /// At any time after step 5: make a mirror's key and folder
    Mirror {
        /// A name for this mirror, by which members and readers will know it
        name: String,
        /// The cluster file, which is only read
        #[arg(long, value_name = "FILE")]
        cluster: PathBuf,
        /// A number up to 60000 that no validator or mirror of this cluster has ever had
        #[arg(long, value_name = "N")]
        id: u16,
        /// Whom to call about it
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        contact: String,
        /// Where validators and other mirrors will reach it
        #[arg(long, value_name = "HOST:PORT")]
        peer: String,
        /// Where readers will reach it
        #[arg(long, value_name = "URL")]
        client: String,
    },
    /// Change the mirrors in a cluster file, and print the list with its fingerprint
    SetMirrors {
        /// The cluster file
        cluster: PathBuf,
        /// Add the mirror of this .mirror file
        #[arg(long, value_name = "FILE", num_args = 1..)]
        add: Vec<PathBuf>,
        /// Take the mirror with this name off the list
        #[arg(long, value_name = "NAME")]
        remove: Vec<String>,
        /// How many mirrors must agree for a read by topic. With 0, readers rely on validators that download
        #[arg(long, value_name = "N")]
        agree: Option<u8>,
    },
}

pub fn run(Args { dir, exchange, without, charter, step }: Args) -> Result<()> {
    let default = match step {
        Step::Payer { .. } => "payer",
        Step::Mirror { .. } => "mirror",
        _ => "validator",
    };
    let dir = dir.unwrap_or_else(|| default.into());
    if let Some(charter) = charter {
        return new_coin(&step, &charter, || {
            Ok(NewCoin::open(&dir, &exchange, without, &charter)?)
        });
    }
    let founder = || Founder::open(&dir, &exchange, without.clone());
    match step {
        Step::Enrol { name, contact, tx_per_s, mb_per_s, key_retention, peer, client } => {
            let bytes_per_s = mb_per_s.map(|mb| (mb * 1e6).round() as u64);
            let application = Application {
                operator: Operator { name, contact },
                addresses: Addresses { peer, client },
                rates: LaneRates { transactions_per_s: tx_per_s, bytes_per_s, batches_per_s: None },
                key_retention_s: key_retention,
            };
            hand_over(&enrol(&dir, &exchange, application)?, "deal");
        }
        Step::Payer { name, accounts, payer_key, spares, topic } => {
            let payer = match &payer_key[..] {
                [] => enrol_payer(&dir, &exchange, &name, accounts, spares, &topic)?,
                uris => with_devices(uris, |devices| {
                    enrol_payer_with_devices(&dir, &exchange, &name, devices, spares, &topic)
                })??,
            };
            println!("{}", payer.file.display());
            eprintln!(
                "Give that file to every member. Move the spare keys in {} offline. Back up view.keys \
                 there, without which the payer cannot read its own payments.",
                dir.display()
            );
            for (place, file) in payer.keys.iter().enumerate() {
                let view_keys = file.with_file_name(tidelog_core::ViewKeyFile::NAME);
                let key = payer_key.get(place).map_or(file.display().to_string(), |uri| {
                    format!("'{}' --view-keys {}", uri.display(), view_keys.display())
                });
                eprintln!("An account pays through: tidelog gateway --payer-key {key}");
            }
        }
        Step::AddPayers { cluster } => {
            let (payers, parties) = gather_payers(&exchange)?;
            ensure!(
                !payers.is_empty(),
                "{} holds no .payer file\nremedy: have each payer run `tidelog found payer NAME`, and \
                 copy its file there",
                exchange.display()
            );
            add_payers(&cluster, &payers, &parties)?;
            let rules = Cluster::load(&cluster)?.committee.membership().rules.clone();
            list_payers(&rules);
            eprintln!("The fingerprint of that list is:");
            println!("{}", rules.payers_fingerprint());
            eprintln!(
                "Compare it with every member, by another way than the files took. Once the \
                 validators have started with that list, only a charter can change it."
            );
        }
        Step::Mirror { name, cluster, id, contact, peer, client } => {
            let (operator, addresses) = (Operator { name, contact }, Addresses { peer, client });
            let node = Node { id: NodeId(id), operator, addresses };
            let mirror = enrol_mirror(&dir, &exchange, &cluster, node)?;
            let (file, config) = (mirror.file.display(), mirror.config.display());
            println!("{file}");
            eprintln!(
                "Give that file to every member, mirror and reader, to run: tidelog found set-mirrors \
                 cluster.toml --add {file}\nStart the mirror with: tidelog mirror --config {config}"
            );
        }
        Step::SetMirrors { cluster, add, remove, agree } => {
            let mirrors = change_mirrors(&cluster, &MirrorChange { add, remove, agree })?;
            list_mirrors(&mirrors);
            eprintln!("The fingerprint of that list is:");
            println!("{}", mirrors_fingerprint(&mirrors));
            eprintln!(
                "Compare it with every member and mirror, by another way than the files took. Then \
                 reload the node that uses this file, or restart the gateway or exporter. A \
                 validator needs a restart if `agree` has just been turned on or off."
            );
        }
        Step::Deal => {
            let founder = founder()?;
            introduce(&founder);
            hand_over(&founder.deal()?, "check");
        }
        Step::Check => hand_over(&with_remarks(founder()?, Founder::check)?, "close"),
        Step::Close => hand_over(&with_remarks(founder()?, Founder::close)?, "finish"),
        Step::Finish => {
            let Founded { cluster, id, config } = with_remarks(founder()?, Founder::finish)?;
            eprintln!("This is validator {id} of {}. The fingerprint is:", cluster.addresses.len());
            println!("{}", cluster.committee.id());
            eprintln!(
                "Compare it with every member, by another way than the files took. If all agree, \
                 back up the node.key in {dir}, and delete {dir}/founding.*.\n\
                 docs/operations.md says how to install the validator, and to open its client port \
                 to gateways. To try it here, name a witness in {config}, run `tidelog witness \
                 --config {config} --first` once, and then run: tidelog node --config {config}",
                dir = dir.display(),
                config = config.display()
            );
        }
    }
    Ok(())
}

/// One `step` of the ceremony that is repeated for `charter`.
fn new_coin(step: &Step, charter: &Path, open: impl FnOnce() -> Result<NewCoin>) -> Result<()> {
    let (file, next) = match step {
        Step::Deal => (open()?.founder.deal()?, "check"),
        Step::Check => (with_remarks(open()?.founder, Founder::check)?, "close"),
        Step::Close => (with_remarks(open()?.founder, Founder::close)?, "finish"),
        Step::Finish => {
            let mut coin = open()?;
            let hash = coin.finish();
            let hash = with_remarks(coin.founder, |_| hash)?;
            eprintln!("{} now has the coin's new key. Its hash is:", charter.display());
            println!("{hash}");
            eprintln!(
                "Compare it with every member. If all agree, back up the key file, delete {} and \
                 approve the charter.",
                coin.folder.display()
            );
            return Ok(());
        }
        _ => bail!("--charter is only for deal, check, close and finish\nremedy: leave it out"),
    };
    hand_over(&file, &format!("{next} --charter {}", charter.display()));
    Ok(())
}

/// Shows what this member agrees to by dealing: the others, and what their quotas could cost it.
fn introduce(founder: &Founder) {
    let (rules, thresholds) = (founder.rules(), Thresholds::of(founder.applications().count()));
    eprintln!("The {} members, the quotas of their lanes, and their addresses:", thresholds.n);
    let width = founder.applications().map(|it| it.operator.name.len()).max().unwrap_or(0);
    for (id, application) in thresholds.validators().zip(founder.applications()) {
        let Application { operator, addresses: Addresses { peer, client }, .. } = application;
        let (quota, Operator { name, contact }) = (rules.quota(id), operator);
        let transactions = HumanCount(quota.transactions_per_s).to_string();
        let mb = quota.bytes_per_s as f64 / 1e6;
        let row =
            format!("{:>4}  {name:width$}  {transactions:>9} tx/s  {mb:>6} MB/s  {contact}", id.0);
        eprintln!("{}", row.trim_end());
        eprintln!("      {:width$}  peers {peer}, clients {client}", "");
    }
    list_payers(&rules);
    eprintln!(
        "Gateways will remember each idempotency key for {}, the longest that a founder has named.",
        humantime::format_duration(Duration::from_secs(rules.key_retention.seconds.into()))
    );
    let bytes = rules.sum_of_f_largest(thresholds, |quota| quota.bytes_per_s);
    let transactions = rules.sum_of_f_largest(thresholds, |quota| quota.transactions_per_s);
    eprintln!(
        "Up to {} may lie. With the largest quotas, they could add {} and {} transactions to the log \
         in a day, and reading that takes {:.0} Mbps.",
        thresholds.f,
        DecimalBytes(bytes * DAY_SECONDS),
        HumanCount(transactions * DAY_SECONDS),
        8.0 * bytes as f64 / 1e6,
    );
    let is_default =
        |it: &&Application| it.rates.bytes_per_s.and(it.rates.transactions_per_s).is_none();
    if let defaults @ 1.. = founder.applications().filter(is_default).count() {
        eprintln!(
            "warning: {defaults} of them have a default rate, which is meant for a very busy member. \
             Have them enrol again with --tx-per-s and --mb-per-s, or agree on lower quotas in \
             cluster.toml before you start."
        );
    }
}

fn list_payers(Rules { payers, parties, .. }: &Rules) {
    if !parties.is_empty() {
        eprintln!(
            "The parties, with their view keys and the topics that they own beside their names:"
        );
    }
    for Party { name, view_key, topics } in parties.iter() {
        eprintln!("      {view_key}  {name}  {topics:?}");
    }
    if payers.is_empty() {
        return eprintln!(
            "No payer has enrolled, so nobody can pay. See: tidelog found payer --help"
        );
    }
    eprintln!("The accounts, with their payers and the keys that they will start with:");
    for payer in payers.iter() {
        eprintln!("{:>4}  {}  {}", payer.account.0, payer.keys[0].public, payer.name);
    }
}

fn list_mirrors(mirrors: &Mirrors) {
    let count = mirrors.iter().count();
    match mirrors.agree() {
        Some(agree) => eprintln!("A read by topic needs {agree} of these {count} mirrors:"),
        None => eprintln!("`agree` is not set, so no read needs any of these {count} mirrors:"),
    }
    for Node { id, operator, addresses } in mirrors.iter().map(|it| &it.node) {
        eprintln!(
            "{:>4}  {}  peers {}, clients {}",
            id.0, operator.name, addresses.peer, addresses.client
        );
    }
}

/// Takes a step, and says what it found out about members even if it failed.
fn with_remarks<T>(mut founder: Founder, step: impl FnOnce(&mut Founder) -> T) -> T {
    let outcome = step(&mut founder);
    founder.remarks.iter().for_each(|remark| eprintln!("warning: {remark}"));
    outcome
}

fn hand_over(file: &Path, next: &str) {
    println!("{}", file.display());
    eprintln!("Give that file to every member. When you have all of theirs: tidelog found {next}");
}
