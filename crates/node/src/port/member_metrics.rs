//! The metrics about each validator and mirror, as this one sees it, itself included. They carry its name, so that an
//! alert can say whom to call.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use tidelog_api::{Overview, Status};

/// Says what the validator has heard of the others.
pub type OverviewSource = Arc<dyn Fn() -> Overview + Send + Sync>;

pub struct Members(pub OverviewSource);

impl fmt::Debug for Members {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Members")
    }
}

impl Collector for Members {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let overview = (self.0)();
        // A shard hears no mirror but its own.
        if !overview.own_status().is_some_and(|it| it.shard) {
            encode_mirrors(&mut encoder, &overview)?;
        }
        let (Some(own), members) = (overview.own_status(), &overview.members) else {
            return Ok(());
        };
        let voters =
            members.iter().filter(|it| it.fresh_status().is_some_and(Status::can_vote)).count();
        let help = "Validators that it hears to vote for new batches, itself included.";
        encoder
            .encode_descriptor("voters", help, None, MetricType::Gauge)?
            .encode_gauge(&(voters as i64))?;
        let mut family = |name, help, value: &dyn Fn(u32) -> f64| {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            (0..).zip(members).try_for_each(|(id, member)| {
                let labels = [("validator", &*id.to_string()), ("name", &member.name)];
                family.encode_family(&labels)?.encode_gauge(&value(id))
            })
        };
        family("member_heard", "1 if that validator is connected and not silent.", &|id| {
            members[id as usize].fresh_status().is_some().into()
        })?;
        family("member_accused", "1 if that validator is proven to lie.", &|id| {
            own.accused.contains(&id).into()
        })?;
        let help = "1 for an hour after two processes have used that validator's key at once.";
        family("member_key_used_twice", help, &|id| own.keys_used_twice.contains(&id).into())?;
        let help = "How much of its quota of bytes or of transactions that validator's lane has recently used.";
        family("member_quota_used_ratio", help, &|id| {
            own.quota_used_percent
                .get(id as usize)
                .map_or(0.0, |percent| f64::from(*percent) / 100.0)
        })
    }
}

fn encode_mirrors(encoder: &mut DescriptorEncoder, overview: &Overview) -> fmt::Result {
    let (help, mut ready) =
        ("1 if that mirror is heard, and says that it keeps up with the log.", 0);
    let mut family = encoder.encode_descriptor("mirror_ready", help, None, MetricType::Gauge)?;
    for mirror in &overview.mirrors {
        let is_ready = i64::from(mirror.fresh_status().is_some_and(Status::is_ready_mirror));
        let labels = [("mirror", &*mirror.id.to_string()), ("name", &mirror.name)];
        family.encode_family(&labels)?.encode_gauge(&is_ready)?;
        ready += is_ready;
    }
    let totals = [
        ("mirrors_ready", "Mirrors that it hears to keep up with the log.", ready),
        ("mirrors_needed", "Mirrors that must agree for a read by topic.", overview.agree.into()),
    ];
    totals.into_iter().try_for_each(|(name, help, value)| {
        encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    })
}
