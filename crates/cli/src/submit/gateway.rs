//! Reaching a gateway over gRPC. Every request here is safe to repeat, and is repeated until it is answered.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tidelog_core::{Cluster, read_text};
use tidelog_gateway::api::gateway_client::GatewayClient;
use tidelog_gateway::api::{CLUSTER_METADATA, HandoversRequest, Transaction, TransactionRequest};
use tidelog_gateway::api::{Outcome, Payment, State, SubmitRequest, SubmitResponse};
use tokio::time::{Instant, sleep_until, timeout_at};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Request, Response, Status};
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

use super::movement::Movement;
use crate::dev;

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// That includes the handshake of TLS.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);
/// A receipt holds its transaction and the pages around it, in base64.
const MOST_ANSWER_BYTES: usize = 64 << 20;

#[derive(clap::Args)]
struct Flags {
    /// The gateway through which to pay [default: the one that `tidelog dev` starts]
    #[arg(long, env = "TIDELOG_GATEWAY", value_name = "URL")]
    gateway: Option<String>,
    /// A file that holds the token which that gateway asks for
    #[arg(long, env = "TIDELOG_GATEWAY_TOKEN_FILE", value_name = "FILE")]
    gateway_token_file: Option<PathBuf>,
    /// The PEM certificates by which an https gateway is trusted [default: the system's]
    #[arg(long, env = "TIDELOG_GATEWAY_CA", value_name = "FILE")]
    gateway_ca: Option<PathBuf>,
}

/// How to reach a gateway.
pub(super) struct Address {
    flags: Flags,
    /// Whether the command line names a gateway, beyond what the shell names for all commands.
    pub is_named: bool,
}

impl FromArgMatches for Address {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let own = Flags::augment_args(Command::new(""));
        let mut sources = own.get_arguments().map(|it| matches.value_source(it.get_id().as_str()));
        let is_named = sources.any(|it| it == Some(ValueSource::CommandLine));
        Ok(Self { flags: Flags::from_arg_matches(matches)?, is_named })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}

impl Args for Address {
    fn augment_args(command: Command) -> Command {
        Flags::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Flags::augment_args_for_update(command)
    }
}

pub(super) struct Gateway {
    url: String,
    stub: GatewayClient<Channel>,
    schema: ServerReflectionClient<Channel>,
    token: Option<AsciiMetadataValue>,
    /// The identity of the cluster in which it is meant to pay.
    cluster: AsciiMetadataValue,
    patience: Duration,
    movement: Movement,
}

/// The attempts to get one answer. They can be interrupted and go on, which puts neither time off.
struct Attempts {
    next_at: Instant,
    end: Instant,
    /// Why the last one has failed, in brackets.
    trouble: String,
}

impl Gateway {
    /// It gives up on a call after `patience`, unless its request or its answer is moving.
    pub fn new(address: Address, cluster: &Cluster, patience: Duration) -> Result<Self> {
        let address = address.flags;
        let read = |path: &PathBuf| {
            read_text(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let url =
            address.gateway.or_else(|| Some(format!("http://{}", dev::gateway_address(cluster)?)));
        let url =
            url.context("a payment goes through a gateway\nremedy: name yours with --gateway")?;
        let malformed =
            || format!("{url} is no gateway's URL\nremedy: write it as https://host:port");
        let mut endpoint = Endpoint::from_shared(url.clone()).with_context(malformed)?;
        match endpoint.uri().scheme_str() {
            Some("https") => {
                let tls = match address.gateway_ca.as_ref().map(read).transpose()? {
                    Some(pem) => ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)),
                    None => ClientTlsConfig::new().with_native_roots(),
                };
                endpoint = endpoint.tls_config(tls).context("cannot use --gateway-ca")?;
            }
            Some("http") => ensure!(
                address.gateway_token_file.is_none() || is_loopback(&endpoint),
                "a token would travel to {url} in the clear\nremedy: use https"
            ),
            _ => bail!(malformed()),
        }
        let token =
            address.gateway_token_file.as_deref().map(tidelog_core::read_credential).transpose();
        // The error quotes no path, since the token may have been given in its place.
        let token = token.context("cannot read the file of --gateway-token-file")?;
        let token = token.map(|token| format!("Bearer {}", token.trim()).parse()).transpose();
        let token = token.context("--gateway-token-file holds more than a token")?;
        let endpoint = endpoint.connect_timeout(CONNECT_TIMEOUT);
        let (channel, movement) = Movement::on_channel_to(&endpoint);
        let schema = ServerReflectionClient::new(channel.clone());
        let stub = GatewayClient::new(channel).max_decoding_message_size(MOST_ANSWER_BYTES);
        let cluster = cluster.committee.id().to_string().parse().expect("hex is ASCII");
        Ok(Self { url, stub, schema, token, cluster, patience, movement })
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        request.metadata_mut().insert(CLUSTER_METADATA, self.cluster.clone());
        if let Some(token) = &self.token {
            request.metadata_mut().insert("authorization", token.clone());
        }
        request
    }

    fn attempts(&self) -> Attempts {
        let now = Instant::now();
        Attempts { next_at: now, end: now + self.patience, trouble: String::new() }
    }

    /// Repeats `attempt` while it fails for a reason that may pass.
    async fn insist<T>(
        &self,
        Attempts { next_at, end, trouble }: &mut Attempts,
        mut attempt: impl AsyncFnMut() -> Result<T, Status>,
    ) -> Result<T> {
        let (url, after) = (&self.url, self.patience);
        // Only a failure ends it here, since a caller may have dropped an attempt that was moving.
        while *next_at < *end {
            // Even a time that has passed would cost a tick of the timer.
            if *next_at > Instant::now() {
                sleep_until(*next_at).await;
            }
            match self.while_moving(*end, attempt()).await {
                Some(Err(status)) if may_pass(&status) => {
                    *trouble = format!(" ({})", reason(status))
                }
                Some(answer) => {
                    return answer
                        .map_err(|it| anyhow!("the gateway at {url} refuses: {}", reason(it)));
                }
                None => break,
            }
            *next_at = Instant::now() + RETRY_AFTER;
        }
        bail!("no answer from the gateway at {url} after {after:?}{trouble}")
    }

    /// The outcome of `attempt`, unless it is `end` and nothing has moved for a whole timeout.
    async fn while_moving<T>(&self, end: Instant, attempt: impl Future<Output = T>) -> Option<T> {
        let (mut attempt, due) = (pin!(attempt), || end.max(self.movement.last() + self.patience));
        loop {
            let outcome = timeout_at(due(), &mut attempt).await.ok();
            if outcome.is_some() || due() <= Instant::now() {
                return outcome;
            }
        }
    }

    /// Fails if its schema has no deadlines. Protobuf would drop one unseen, and the payment could count late.
    pub async fn require_deadlines(&self) -> Result<()> {
        let ask = async || {
            let field = "tidelog.gateway.v1.Payment.not_after_ms".into();
            let message_request = Some(MessageRequest::FileContainingSymbol(field));
            let question =
                stream::iter([ServerReflectionRequest { message_request, host: String::new() }]);
            let answer =
                match self.schema.clone().server_reflection_info(self.request(question)).await {
                    // A proxy may pass only the gateway's own service.
                    Err(status) if !may_pass(&status) => return Ok(true),
                    answer => answer?,
                };
            match answer.into_inner().message().await {
                Err(status) if status.code() == Code::NotFound => Ok(false),
                answer => answer.map(|_| true),
            }
        };
        ensure!(
            self.insist(&mut self.attempts(), ask).await?,
            "the gateway at {} knows no deadlines, and would pay however late\n\
             remedy: upgrade the gateway, or leave out --not-after",
            self.url
        );
        Ok(())
    }

    /// The `[[handover]]` tables of the epochs `after` that one.
    pub async fn handovers(&self, after: u64) -> Result<String> {
        let ask = async || {
            self.stub.clone().get_handovers(self.request(HandoversRequest { after })).await
        };
        Ok(self.insist(&mut self.attempts(), ask).await?.into_inner().tables)
    }

    /// What has become of `key`, if the gateway knows it.
    pub async fn look_up(&self, key: &str) -> Result<Option<Transaction>> {
        let ask = async || {
            let request = self.request(TransactionRequest { key: key.into() });
            match self.stub.clone().get_transaction(request).await {
                Err(status) if status.code() == Code::NotFound => Ok(None),
                answer => answer.map(|it| Some(it.into_inner())),
            }
        };
        self.insist(&mut self.attempts(), ask).await
    }
}

fn is_loopback(endpoint: &Endpoint) -> bool {
    let host = endpoint.uri().host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse::<std::net::IpAddr>().is_ok_and(|ip| ip.is_loopback())
}

fn may_pass(status: &Status) -> bool {
    use Code::{
        Aborted, Cancelled, DeadlineExceeded, Internal, ResourceExhausted, Unavailable, Unknown,
    };
    [Aborted, Cancelled, DeadlineExceeded, Internal, ResourceExhausted, Unavailable, Unknown]
        .contains(&status.code())
}

fn reason(status: Status) -> String {
    let cause = std::iter::successors(std::error::Error::source(&status), |it| it.source()).last();
    cause.map_or_else(|| status.message().into(), ToString::to_string)
}

/// Groups of payments on one stream, which are paid and answered in order.
#[derive(Default)]
pub(super) struct Submissions {
    call: Call,
    /// For the answer to the oldest group, once somebody has waited for that.
    attempts: Option<Attempts>,
}

#[derive(Default)]
struct Call {
    unanswered: VecDeque<SubmitRequest>,
    /// The outcomes of the first payments of the oldest group, which are not sent again.
    answered: Vec<Outcome>,
    stream: Option<(UnboundedSender<SubmitRequest>, Responses)>,
}

/// They include the opening of their call, which so outlasts whoever waits for them.
type Responses = BoxStream<'static, Result<SubmitResponse, Status>>;

impl Submissions {
    pub fn push(&mut self, payments: Vec<Payment>) {
        let (Call { stream, unanswered, .. }, request) =
            (&mut self.call, SubmitRequest { payments });
        // If the call has ended, its responses say why.
        stream.iter().for_each(|(sender, _)| drop(sender.unbounded_send(request.clone())));
        unanswered.push_back(request);
    }

    /// The final outcomes of the oldest unanswered group, of which there must be one. They end with the first
    /// refusal, after which the caller must not go on. Nothing is lost if this is dropped before it ends.
    pub async fn next(&mut self, gateway: &Gateway) -> Result<Vec<Outcome>> {
        let Self { call, attempts } = self;
        let attempt = async || {
            let received = call.receive(gateway).await;
            call.stream.take_if(|_| received.is_err());
            received
        };
        gateway.insist(attempts.get_or_insert_with(|| gateway.attempts()), attempt).await?;
        *attempts = None;
        call.unanswered.pop_front();
        Ok(std::mem::take(&mut call.answered))
    }
}

impl Call {
    async fn receive(&mut self, gateway: &Gateway) -> Result<(), Status> {
        let (_, responses) = match &mut self.stream {
            Some(stream) => stream,
            closed => {
                let (sender, requests) = unbounded();
                self.unanswered.iter().for_each(|it| drop(sender.unbounded_send(it.clone())));
                let (mut stub, requests) = (gateway.stub.clone(), gateway.request(requests));
                // A list takes no deadlines, and a payment that has one is sent by itself.
                let is_list = self.unanswered[0].payments.iter().all(|it| it.not_after_ms == 0);
                let open = async move {
                    let call = match is_list {
                        true => stub.submit_in_order(requests).await,
                        false => stub.submit(requests).await,
                    };
                    call.map(Response::into_inner)
                };
                closed.insert((sender, stream::once(open).try_flatten().boxed()))
            }
        };
        let response = responses.try_next().await?;
        let SubmitResponse { outcomes } = response.ok_or(Status::unavailable("it has hung up"))?;
        let payments = &mut self.unanswered[0].payments;
        if outcomes.len() != payments.len() {
            return Err(Status::data_loss("it has not answered each payment"));
        }
        for (place, outcome) in outcomes.into_iter().enumerate() {
            let state = outcome.state();
            if state == State::Unavailable {
                payments.drain(..place);
                return Err(Status::unavailable(outcome.detail));
            }
            self.answered.push(outcome);
            if !matches!(state, State::Saved | State::Cancelled) {
                break;
            }
        }
        Ok(())
    }
}
