//! The options that all client commands share: which cluster, which validator, and as whom.
//!
//! A firm usually has credentials for its own validator only. `--via` names that one, and then no other
//! is used. Without it, a command that has a certificate asks all validators which one gives it
//! the rights that it needs, and goes on asking until one does.
//! Whoever has seen a token can use it, so a token goes only to the validator that `--via` or `--node` names.
//!
//! Those two are resolved in the newest epoch that matters to them. One that names a node which has left counts as
//! not given, and so does its token.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::stream::{FuturesUnordered, StreamExt};
use tidelog_client::{
    Client, Credentials, Error, LOST_PROOF_ADVICE, MemberKeys, Offline, Options, ProofStore, Right,
    STALE_FILE_ADVICE, Via, has_left, mirror_number, nodes_called,
};
use tidelog_core::{Cluster, NodeId, ValidatorId};
use tidelog_daemon::log::STDERR;
use tokio::time::{Instant, sleep};

use crate::state;

pub const DEFAULT_CLUSTER_FILE: &str = ".tidelog/cluster.toml";
/// The pause between two searches for a validator that admits this client.
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// How the TLS library says that a port has answered, but is not trusted. Its errors reach us only as text.
const UNTRUSTED: &str = "invalid peer certificate";

#[derive(Clone, clap::Args)]
pub struct Access {
    /// The cluster file
    #[arg(long, env = "TIDELOG_CLUSTER", default_value = DEFAULT_CLUSTER_FILE, value_name = "FILE")]
    pub cluster: PathBuf,
    /// The validator or mirror to ask
    #[arg(long, value_name = "I")]
    pub node: Option<u16>,
    /// Use only this validator or mirror, given by its id, its name or a URL; `status` then shows what it
    /// has heard of the others
    #[arg(long, env = "TIDELOG_VIA", value_name = "VALIDATOR")]
    via: Option<String>,
    /// Print JSON
    // Gains output that a program can parse. Off because people read the default. Turn it on in scripts. Its
    // gain was not measured, and it has no journal entry.
    #[arg(long)]
    pub json: bool,
    /// A file that holds the token for the validator that --via or --node names
    #[arg(long, env = "TIDELOG_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A PEM file that holds this client's certificate and its key
    #[arg(long, env = "TIDELOG_IDENTITY", value_name = "FILE")]
    identity: Option<PathBuf>,
    /// The PEM certificates by which https addresses are trusted: a file for all validators, or a
    /// folder with 0.pem for validator 0, and so on
    #[arg(long, env = "TIDELOG_CA", value_name = "PATH")]
    ca: Option<PathBuf>,
    #[arg(skip)]
    member_keys: Option<Arc<MemberKeys>>,
}

impl Access {
    /// The cluster file, with the later handovers that commands have stored.
    pub fn load(&self) -> Result<Cluster> {
        self.load_with(state::proofs(None).as_ref())
    }

    /// The same, for a command that keeps its `proofs` elsewhere.
    pub fn load_with(&self, proofs: Option<&ProofStore>) -> Result<Cluster> {
        let mut cluster = Cluster::load(&self.cluster)?;
        proofs.map(|it| it.load(&mut cluster)).transpose()?;
        Ok(cluster)
    }

    /// As [`Self::load`], for a command that verifies by itself. A stored proof that is damaged is fetched again.
    pub async fn load_undamaged(&self) -> Result<Cluster> {
        let mut cluster = Cluster::load(&self.cluster)?;
        let stored = state::proofs(None).map_or(Ok(0), |it| it.load(&mut cluster))?;
        if cluster.epoch() < stored {
            let fetch = async {
                let client = self.client(&cluster, Options::default(), &[], false).await?;
                client.look_for(|it| it.epoch() >= stored).await.map_err(with_remedy)
            };
            let fetched = fetch.await.context(Error::LostProof(cluster.epoch() + 1))?;
            cluster.catch_up_with(&fetched);
        }
        Ok(cluster)
    }

    /// These options as they count in `cluster`. That is first taken through later handovers if it lacks the named
    /// node, or if a damaged one in `proofs` may have replaced that.
    pub async fn resolve(
        &self,
        cluster: &mut Cluster,
        proofs: Option<ProofStore>,
        needs: &[Right],
        stays: bool,
    ) -> Result<Self> {
        let name = self.via.clone().or(self.node.map(|it| it.to_string()));
        let Some(name) = name else { return Ok(self.clone()) };
        ensure!(
            !name.contains('@'),
            "--via takes no user name or password\nremedy: leave those out, and give a token with --token-file"
        );
        if name.contains("://") {
            return Ok(self.clone());
        }
        let proofs = proofs.or_else(|| state::proofs(None));
        let stored = proofs.as_ref().map_or(Ok(0), |it| it.load(cluster))?;
        let is_clear = |cluster: &Cluster| {
            let is_in_place = |id| {
                cluster.epoch() >= stored || proofs.iter().all(|it| it.leaves_in_place(cluster, id))
            };
            nodes_called(cluster, &name).iter().any(|(_, node)| is_in_place(node.id))
                || (cluster.epoch() >= stored && has_left(cluster, &name))
        };
        let (mut failure, mut has_waited) = (None, false);
        while !is_clear(cluster) {
            let search = async {
                let options = Options { proofs: proofs.clone(), ..Options::default() };
                let scout = self.unnamed().choose_client(cluster, options, &[], false).await?;
                anyhow::Ok(scout.look_for(is_clear).await?)
            };
            failure = search.await.map(|it| cluster.catch_up_with(&it)).err();
            let Some(why) = failure.as_ref().filter(|_| cluster.epoch() < stored) else { break };
            let lost = Error::LostProof(cluster.epoch() + 1);
            let lost = format!("{lost} without a token: {why:#}\nremedy: {LOST_PROOF_ADVICE}");
            ensure!(stays, lost);
            if !std::mem::replace(&mut has_waited, true) {
                STDERR.line(format_args!("waiting, since {lost}"));
            }
            sleep(ASK_AGAIN).await;
        }
        if let Some((_, node)) = nodes_called(cluster, &name).first() {
            // A mirror keeps its id when a seat with that number is added.
            let mirrors = cluster.present_mirrors();
            let rival =
                mirrors.iter().find(|it| it.node.id != node.id && name.parse() == Ok(it.node.id.0));
            if let Some(mirror) = rival.filter(|_| self.token_file.is_some()) {
                bail!(
                    "{name} is both the seat of {} and the id of the mirror {}, and either could misuse the other's token\n\
                     remedy: give --via the name of the one that the token is for",
                    node.operator.name,
                    mirror.node.operator.name
                );
            }
            return Ok(self.clone());
        }
        if is_clear(cluster) {
            return Ok(self.without_leaver(&name));
        }
        // A cluster file keeps only the ids of the mirrors that were taken off it.
        let may_be_former = needs == [Right::Read]
            && tidelog_core::is_name(&name)
            && name.parse::<u16>().is_err()
            && !cluster.former_mirrors.is_empty();
        if may_be_former && (failure.is_none() || self.token_file.is_none()) {
            STDERR.line(format_args!("warning: no known node is called {name}, which may be a former mirror, so others are used; change --via"));
            return Ok(self.unnamed());
        }
        let doubt = failure.map(|why| {
            format!(", unless a later charter has added it, which cannot be learned: {why:#}")
        });
        bail!(
            "no validator or mirror is called {name}{}\nremedy: give an `id` or a `name` from {}, or a newcomer's URL; as for the seats, they are 0 to {}",
            doubt.unwrap_or_default(),
            self.cluster.display(),
            cluster.thresholds().n - 1
        )
    }

    fn unnamed(&self) -> Self {
        Self { node: None, via: None, token_file: None, ..self.clone() }
    }

    fn without_leaver(&self, name: &str) -> Self {
        STDERR.line(format_args!(
            "warning: node {name} has left the cluster, so others are used; change --node or --via"
        ));
        self.unnamed()
    }

    /// The same for a command that is also admitted by these `keys`. Only TLS can prove them.
    pub fn with_keys(&self, keys: Arc<MemberKeys>) -> Self {
        Self { member_keys: self.ca.is_some().then_some(keys), ..self.clone() }
    }

    /// Whether the user has chosen the node to ask.
    pub fn names_a_node(&self) -> bool {
        self.via.is_some() || self.node.is_some()
    }

    /// The same with `--via seat`, unless the user has chosen a node.
    pub fn or_via(self, seat: ValidatorId) -> Self {
        if self.names_a_node() { self } else { Self { via: Some(seat.to_string()), ..self } }
    }

    /// A client with `options`, but for its home and its credentials. It `needs` rights, the first of them most.
    /// A command that `stays` running gets one though no validator answers.
    pub async fn client(
        &self,
        cluster: &Cluster,
        mut options: Options,
        needs: &'static [Right],
        stays: bool,
    ) -> Result<Client> {
        let mut cluster = cluster.clone();
        let mut access = self.resolve(&mut cluster, options.proofs.clone(), needs, stays).await?;
        // A leaver still serves its status and its proofs, which need no right.
        let leaver = |access: &Self, cluster: &Cluster| {
            access.via.clone().filter(|it| !needs.is_empty() && has_left(cluster, it))
        };
        let client = loop {
            if let Some(url) = leaver(&access, &cluster) {
                access = access.without_leaver(&url);
            }
            options.failover |=
                self.names_a_node() && !access.names_a_node() && !needs.contains(&Right::Submit);
            let client = access.choose_client(&cluster, options.clone(), needs, stays).await?;
            // The node at a URL may just have proven that it has left.
            cluster.catch_up_with(&client.cluster());
            if leaver(&access, &cluster).is_none() {
                break client;
            }
        };
        if stays {
            client.keep_up();
        }
        Ok(client)
    }

    /// A client of the offline mirror at the URL in `--via`, or else at this `address`.
    pub fn offline_client(
        &self,
        cluster: &Cluster,
        offline: Offline,
        address: &str,
        options: Options,
    ) -> Result<Client> {
        let url = self.via.clone().unwrap_or_else(|| format!("http://{address}"));
        ensure!(
            url.contains("://") && !url.contains('@'),
            "with --offline, --via takes the URL of an offline mirror\nremedy: give that, as in http://{address}; TIDELOG_VIA counts as --via"
        );
        // A token is for some other node.
        let access = Self { token_file: None, ..self.clone() };
        access.connect(cluster, options.at_offline_mirror(url, offline))
    }

    async fn choose_client(
        &self,
        cluster: &Cluster,
        options: Options,
        needs: &'static [Right],
        stays: bool,
    ) -> Result<Client> {
        if let Some((via, client)) = self.via(cluster, options.clone(), stays).await? {
            let node = self.node.unwrap_or(via.0);
            ensure!(
                node == via.0,
                "--node {node} contradicts --via, which allows only validator {via}\n\
                 remedy: leave one of them out; TIDELOG_VIA counts as --via"
            );
            ensure!(
                cluster.thresholds().contains(via)
                    || client.fails_over()
                    || !needs.iter().any(|it| matches!(it, Right::Submit)),
                "node {via} is a mirror, which only serves reads\nremedy: name a validator with --node or --via"
            );
            return Ok(client);
        }
        if self.node.is_none() && (self.identity.is_some() || self.member_keys.is_some()) {
            return self.client_of_whoever_admits(cluster, options, needs, stays).await;
        }
        self.client_of_all(
            cluster,
            Options { home: ValidatorId(self.node.unwrap_or(0)), ..options },
        )
    }

    /// The validator or mirror that `--via` names, or the mirror that `--node` does, and a client that keeps to it.
    pub async fn via(
        &self,
        cluster: &Cluster,
        mut options: Options,
        stays: bool,
    ) -> Result<Option<(ValidatorId, Client)>> {
        let mirror = self.node.filter(|node| {
            cluster.present_mirrors().iter().any(|it| mirror_number(cluster, it.node.id).0 == *node)
        });
        let Some(via) = &self.via.clone().or(mirror.map(|it| it.to_string())) else {
            return Ok(None);
        };
        let (home, via, cluster) = if via.contains("://") {
            ensure!(
                !self.ca.as_deref().is_some_and(Path::is_dir),
                "a URL in --via does not say which file of the folder in --ca is for it\n\
                 remedy: give --ca that file, or give --via the validator's id"
            );
            let url = Some(Via::Url(via.clone()));
            let proofs = options.proofs.clone();
            let scout =
                self.connect(cluster, Options { via: url.clone(), proofs, ..Options::default() })?;
            let id = match scout.status(ValidatorId(0)).await {
                Ok(status) => number_of(&scout.cluster(), status.validator),
                Err(Error::Unavailable { reason, .. }) if stays && !reason.contains(UNTRUSTED) => {
                    STDERR.line(format_args!(
                        "waiting for {via}: {reason}\n\
                         remedy: if that validator runs, check the URL; a port with TLS takes https"
                    ));
                    // All requests go to the URL, so the id only says what it is called, and whether it is a mirror.
                    let listed = nodes_called(cluster, via).first().map(|(id, _)| *id);
                    self.node.map(ValidatorId).or(listed).unwrap_or_else(|| {
                        // That is only a guess, so no leaver may end the choice.
                        options.spares = Some(Vec::new());
                        ValidatorId(0)
                    })
                }
                Err(error) => return Err(with_remedy(error).context(format!("cannot use {via}"))),
            };
            // It may be a mirror that only a later charter lists.
            (id, url, &*scout.cluster())
        } else {
            let id = self.named(cluster, via)?;
            if self.ca.is_some() {
                // Only beside the others' hosts does it show that a certificate names two validators.
                let proofs = options.proofs.clone();
                self.connect(
                    cluster,
                    Options { home: id, failover: false, proofs, ..Options::default() },
                )?;
            }
            (id, Some(Via::Home), cluster)
        };
        Ok(Some((home, self.connect(cluster, Options { home, via, failover: false, ..options })?)))
    }

    /// The only node that has `via` as its id or its name. Other firms choose their own names, so where
    /// it fits two, a guess could hand one the token of the other.
    fn named(&self, cluster: &Cluster, via: &str) -> Result<ValidatorId> {
        let file = self.cluster.display();
        match Vec::from_iter(nodes_called(cluster, via).into_iter().map(|(id, _)| id))[..] {
            [only] => Ok(only),
            [] => bail!(
                "no validator is called {via}\nremedy: give --via an `id` or a `name` from {file}"
            ),
            [one, other, ..] => bail!(
                "--via {via} fits both validators {one} and {other}\n\
                 remedy: give it an `id` or a `name` that only one has; names may be edited in {file}"
            ),
        }
    }

    /// A client that may contact any validator.
    pub fn client_of_all(&self, cluster: &Cluster, options: Options) -> Result<Client> {
        ensure!(
            self.token_file.is_none() || self.node.is_some(),
            "nothing says which validator the token is for, and any other could misuse it\n\
             remedy: name that validator with --via or --node"
        );
        self.connect(cluster, options)
    }

    /// Its home is the first validator that gives it all it `needs`. If none does yet, a short command waits for
    /// those that are silent or cannot serve yet, makes do, or says why. One that `stays` starts at once, and the
    /// search goes on.
    async fn client_of_whoever_admits(
        &self,
        cluster: &Cluster,
        options: Options,
        needs: &'static [Right],
        stays: bool,
    ) -> Result<Client> {
        // A key of the charter is welcome everywhere, so only a certificate can show which validator is the firm's own.
        let member_keys = self.member_keys.clone().filter(|_| self.identity.is_none());
        let for_scout = Options { proofs: options.proofs.clone(), ..Options::default() };
        let scout = Self { member_keys, ..self.clone() }.client_of_all(cluster, for_scout)?;
        let all = Vec::from_iter(cluster.thresholds().validators());
        let found = if stays {
            Welcomes::ask(&scout, &all, needs).await
        } else {
            Welcomes::wait(&scout, &all, needs, options.timeout).await?
        };
        let best = found.best.filter(|(welcome, _)| *welcome != Welcome::Stranger);
        let home = best.map_or(options.home, |(_, home)| home);
        // If home still cannot serve, that is the answer, and the others' denial is not.
        let keeps_to_home = !stays && found.has_denial && found.reason_to_wait().is_some();
        let failover = options.failover && !keeps_to_home;
        let client = self.client_of_all(cluster, Options { home, failover, ..options })?;
        if matches!(best, Some((Welcome::Full, _))) {
            return Ok(client);
        }
        let homeless = client.clone();
        tokio::spawn(async move {
            loop {
                sleep(ASK_AGAIN).await;
                if let Some((Welcome::Full, home)) = Welcomes::ask(&scout, &all, needs).await.best {
                    return homeless.settle_home(home);
                }
            }
        });
        Ok(client)
    }

    fn connect(&self, cluster: &Cluster, options: Options) -> Result<Client> {
        ensure!(
            self.ca.is_some()
                || !needed_addresses(cluster, &options).iter().any(|it| it.starts_with("https:")),
            "the validators' addresses are https, and no certificate is trusted\n\
             remedy: name the ports' certificates, or their authorities, with --ca; or give a port on \
             loopback that is not yet locked, as in --via http://127.0.0.1:7400"
        );
        let Self { token_file, identity, ca, .. } = self;
        let credentials =
            Credentials::read(token_file.as_deref(), identity.as_deref(), ca.as_deref())?;
        let credentials = Credentials { member_keys: self.member_keys.clone(), ..credentials };
        let proofs = options.proofs.or_else(|| state::proofs(None));
        Ok(Client::of(cluster.clone(), Options { credentials, proofs, ..options })?)
    }
}

/// What a validator that answers gives of the rights that a client needs, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Welcome {
    Full,
    /// It has denied none, but cannot serve just now.
    Unproven,
    FirstOnly,
    NotTheFirst,
    /// It does not know the client, or the client does not trust it.
    Stranger,
}

/// Fails if `validator` does not answer. A welcome that is unproven comes with the reason.
async fn welcome(
    client: &Client,
    validator: ValidatorId,
    needs: &[Right],
) -> Result<(Welcome, Option<Error>), Error> {
    if let Err(error) = client.status(validator).await {
        let is_silent =
            matches!(&error, Error::Unavailable { reason, .. } if !reason.contains(UNTRUSTED));
        return if is_silent { Err(error) } else { Ok((Welcome::Stranger, None)) };
    }
    let mut welcome = (Welcome::Full, None);
    for (rank, right) in needs.iter().enumerate() {
        match client.try_right(validator, *right).await {
            Ok(()) | Err(Error::VoteOnly { .. }) => {}
            Err(Error::Denied { .. }) if rank == 0 => return Ok((Welcome::NotTheFirst, None)),
            Err(Error::Denied { .. }) => return Ok((Welcome::FirstOnly, None)),
            Err(error) => welcome = (Welcome::Unproven, Some(error)),
        }
    }
    Ok(welcome)
}

/// The outcome of asking all validators once.
#[derive(Default)]
struct Welcomes {
    /// The first validator to give a full welcome, or else the best of all that answer.
    best: Option<(Welcome, ValidatorId)>,
    /// The failure of one that does not answer.
    silence: Option<Error>,
    /// The failure of one whose welcome is unproven, if that may pass.
    delay: Option<Error>,
    /// Whether any has denied the right that is needed most.
    has_denial: bool,
}

impl Welcomes {
    async fn ask(client: &Client, validators: &[ValidatorId], needs: &[Right]) -> Self {
        let ask = |id| async move { Ok((welcome(client, id, needs).await?, id)) };
        let mut answers = FuturesUnordered::from_iter(validators.iter().copied().map(ask));
        let mut found = Self::default();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(((welcome, failure), id)) => {
                    found.best = found.best.into_iter().chain([(welcome, id)]).min();
                    found.has_denial |= welcome >= Welcome::NotTheFirst;
                    let passing = failure.filter(|it| matches!(it, Error::Unavailable { .. }));
                    found.delay = found.delay.or(passing);
                }
                Err(error) => found.silence = Some(error),
            }
            if matches!(found.best, Some((Welcome::Full, _))) {
                break;
            }
        }
        found
    }

    /// The failure of a validator that may be the client's own, if none of the others is of any use.
    fn reason_to_wait(&self) -> Option<&Error> {
        match self.best {
            Some((Welcome::Full | Welcome::FirstOnly, _)) => None,
            Some((Welcome::Unproven, _)) => self.delay.as_ref(),
            Some((Welcome::NotTheFirst | Welcome::Stranger, _)) | None => self.silence.as_ref(),
        }
    }

    /// Asks until there is no reason to wait, or for as long as `patience`. A command that went on sooner would
    /// be denied by the others, and would take that for the answer.
    async fn wait(
        client: &Client,
        validators: &[ValidatorId],
        needs: &[Right],
        patience: Duration,
    ) -> Result<Self> {
        let (began, mut is_first) = (Instant::now(), true);
        loop {
            let found = Self::ask(client, validators, needs).await;
            let Some(reason) = found.reason_to_wait() else { return Ok(found) };
            let left = patience.saturating_sub(began.elapsed());
            match found.best {
                _ if !left.is_zero() => {}
                // One that is restoring its log fails the try, and may still serve the part that is wanted.
                Some((Welcome::Unproven, _)) => return Ok(found),
                Some(_) => bail!(
                    "no validator that answers gives this certificate the right that it needs, and nothing was \
                     sent: {reason}\n\
                     remedy: make sure that its own validator runs and lists it; --node names that one"
                ),
                None => {
                    let why = "no validator answers, and nothing was sent";
                    return Err(with_remedy(reason.clone()).context(why));
                }
            }
            if std::mem::take(&mut is_first) {
                let what = "a validator that admits this certificate";
                STDERR.line(format_args!("waiting for {what}: {reason}"));
            }
            sleep(ASK_AGAIN.min(left)).await;
        }
    }
}

/// The addresses to which a client with `options` sends what is for validators.
fn needed_addresses(cluster: &Cluster, options: &Options) -> Vec<String> {
    let (mut nodes, mirrors) = (cluster.validators(), cluster.present_mirrors());
    match &options.via {
        Some(Via::Url(url)) => return vec![url.clone()],
        Some(Via::Home) => {
            let mirror = mirrors
                .iter()
                .map(|it| &it.node)
                .find(|it| mirror_number(cluster, it.id) == options.home);
            nodes = Vec::from_iter(nodes.get(options.home.index()).or(mirror).cloned());
        }
        None => {}
    }
    nodes.into_iter().map(|it| it.addresses.client).collect()
}

/// Adds what a user of the command line can do about `error`.
pub fn with_remedy(error: Error) -> anyhow::Error {
    let remedy = match error {
        Error::Denied { .. } => {
            "ask its operator for a token, and name it with --token-file; to use several nodes, have each list a certificate, and name that with --identity"
        }
        Error::Timeout { trouble: Some(ref why), .. } if matches!(**why, Error::Denied { .. }) => {
            "ask its operator for a token, and see with `read` what is saved before sending it again"
        }
        Error::Timeout { trouble: Some(ref why), .. } if matches!(**why, Error::Refused { .. }) => {
            "leave --compact out"
        }
        Error::Unavailable { ref reason, .. } if reason.contains(UNTRUSTED) => {
            "the port's certificate must name its host, be no authority's, and be trusted by --ca"
        }
        Error::Timeout { trouble: None, .. } => {
            &format!("make sure that enough validators run; {STALE_FILE_ADVICE}")
        }
        Error::Unavailable { .. } | Error::Timeout { .. } | Error::LostProof(_) => &format!(
            "make sure that enough validators run; `tidelog dev` starts a local cluster; {STALE_FILE_ADVICE}"
        ),
        Error::Forged(_) => "do not count this transaction as saved; retired keys have leaked",
        Error::Forked(_) => {
            "keep what you have read, and tell the validators' operators: more than f of them have lost data"
        }
        Error::OtherEpoch { .. } => "try again, or at another --node",
        Error::FalseAnswer { .. } => {
            "check that --cluster is this cluster's file, or try another --node"
        }
        Error::VoteOnly { .. } => {
            "leave out --node, --via and TIDELOG_VIA, or name with them a node that `tidelog status` does not show as vote-only"
        }
        Error::Misled(_) => {
            "read those slots again without --topic or with other --signers, and tell the members which mirrors have lied"
        }
        Error::Unattested(_) => {
            "have the missing mirrors started and let this client read there, or name other --signers"
        }
        Error::BeforeSigning => "add --unsigned to get those too, which name no payer",
        Error::Unserved(_) => {
            "have a mirror started that has these slots, and let this client read there"
        }
        Error::LacksViewKey { .. } => {
            "get that party's whole view.keys, or name each of its files with --view-keys"
        }
        Error::NoViewKeys(_) => {
            "name your party's view.keys with --view-keys, or add --sealed to go on without the payments' contents"
        }
        Error::Period(why) => why.remedy(),
        Error::TimeNotAgreed => {
            "try again in a moment; `tidelog status` names the clocks that are in doubt"
        }
        Error::Size(_) => "send at least one byte, and split what is larger",
        _ => return error.into(),
    };
    anyhow!("{error}\nremedy: {remedy}")
}

/// What clients call the node with this `id`: the seat that it holds or held, or a mirror's id. A newcomer has neither yet.
fn number_of(cluster: &Cluster, id: u32) -> ValidatorId {
    let is_it = |node: &tidelog_core::Node| u32::from(node.id.0) == id;
    let charters = cluster.charters();
    let seat =
        charters.iter().find_map(|it| it.terms().seats.iter().position(|it| is_it(&it.node)));
    let mirror = mirror_number(cluster, NodeId(id as u16));
    let is_mirror = cluster.present_mirrors().iter().any(|it| is_it(&it.node))
        || has_left(cluster, &mirror.to_string());
    ValidatorId(seat.map(|it| it as u16).or(is_mirror.then_some(mirror.0)).unwrap_or(0))
}
