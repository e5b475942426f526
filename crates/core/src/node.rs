//! What is listed of every validator and mirror, besides its keys.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Who runs a node, and where.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Its number, which outlasts its keys (rule J2).
    pub id: NodeId,
    /// Who runs it.
    pub operator: Operator,
    /// Where it is, unless a cluster file says otherwise.
    pub addresses: Addresses,
}

impl Node {
    /// Names the key that is malformed, and what it should look like.
    pub fn check(&self) -> Result<(), (&'static str, &'static str)> {
        self.operator.check().and(self.addresses.check())
    }
}

/// Where one validator can be reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// Its peer port, as `host:port`.
    pub peer: String,
    /// Its client port, as `http://host:port` or `https://host:port`.
    pub client: String,
}

impl Addresses {
    /// Names the key that is malformed, and what it should look like.
    pub fn check(&self) -> Result<(), (&'static str, &'static str)> {
        let client = ["http://", "https://"].iter().find_map(|s| self.client.strip_prefix(s));
        if !is_host_and_port(&self.peer) {
            Err(("peer", "write it as \"host:port\", with a host that others can dial"))
        } else if !client.is_some_and(is_host_and_port) {
            Err(("client", "write it as \"https://host:port\", or with http:// on loopback"))
        } else {
            Ok(())
        }
    }

    /// Whether both name the same port, which cannot serve peers and clients at once.
    pub fn are_one_port(&self) -> bool {
        self.client.ends_with(&format!("//{}", self.peer))
    }
}

/// Whether `address` has the form `host:port`, and is not a wildcard to listen on. The host is not
/// looked up.
pub fn is_host_and_port(address: &str) -> bool {
    let is_wildcard = address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_unspecified());
    !is_wildcard
        && address.rsplit_once(':').is_some_and(|(host, port)| {
            let is_printable = |c: char| c.is_ascii_graphic() || c.is_alphanumeric();
            let is_name = !host.is_empty() && host.chars().all(|c| is_printable(c) && c != '/');
            is_name && port.parse::<u16>().is_ok_and(|port| port > 0)
        })
}

/// Whether `name` may be a validator's or a payer's: 1 to 40 ASCII letters, digits, `-` and `_`.
pub fn is_name(name: &str) -> bool {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
    (1..=40).contains(&name.len()) && name.chars().all(is_plain)
}

/// Who runs a validator, for the people who run the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operator {
    /// What the validator is called, such as "acme-1".
    pub name: String,
    /// Whom to call about it, such as "Acme Bank, +1 555 0100". It may be empty.
    pub contact: String,
}

impl Operator {
    /// Names the key that is malformed, and what it should look like. Both come from another firm,
    /// and are printed to terminals.
    pub fn check(&self) -> Result<(), (&'static str, &'static str)> {
        if !is_name(&self.name) {
            Err(("name", "use 1 to 40 letters, digits, - and _"))
        } else if self.contact.chars().count() > 200 || self.contact.contains(char::is_control) {
            Err(("contact", "write one line of at most 200 characters"))
        } else {
            Ok(())
        }
    }
}
