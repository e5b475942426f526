//! Rule F8: which charters make a committee, and what follows from its size.

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidelog_core::*;

use crate::fixture::cluster;

fn changed(n: usize, change: impl FnOnce(&mut Membership)) -> Result<(), CommitteeError> {
    let mut membership = cluster(n, 1).0.membership().clone();
    change(&mut membership);
    Committee::new(membership).map(drop)
}

#[test]
fn two_quorums_share_an_honest_validator_and_one_holds_k_honest_chunks() {
    for thresholds in Thresholds::SIZES.map(Thresholds::of) {
        let Thresholds { n, f, q, k } = thresholds;
        assert!((3 * f + 1..=3 * f + 3).contains(&n));
        assert!(q + f == n && 2 * q - n > f && k + f == q);
        let members = [0, n - 1, n, n + 1].map(|id| thresholds.contains(ValidatorId(id as u16)));
        assert_eq!(members, [true, true, false, false]);
    }
}

#[test]
fn no_key_may_count_twice() {
    let repeated = Err(CommitteeError::RepeatedKey(ValidatorId(3)));
    assert_eq!(changed(4, |it| it.members[3].signing_key = it.members[0].signing_key), repeated);
    let copy_voting_key = |it: &mut Membership| {
        it.members[3] = Member { signing_key: it.members[3].signing_key, ..it.members[0] };
    };
    assert_eq!(changed(4, copy_voting_key), repeated);
}

#[test]
fn a_member_is_sound_only_if_both_its_keys_are() {
    let members = cluster(4, 1).0.membership().members.clone();
    assert!(members[0].is_sound());
    // The neutral point, under which anybody can sign.
    let weak = std::array::from_fn(|index| u8::from(index == 0));
    assert!(!Member { signing_key: weak, ..members[0] }.is_sound());
    assert!(!Member { possession: members[1].possession, ..members[0] }.is_sound());
    let unsound = Err(CommitteeError::UnsoundKey(ValidatorId(0)));
    assert_eq!(changed(4, |it| it.members[0].signing_key = weak), unsound);
}

#[test]
fn the_coin_must_be_shared_among_exactly_these_validators() {
    // A quorum of 6 validators is 5, like one of 7.
    for other in [4, 6, 8] {
        let coin_key = cluster(other, 1).0.membership().coin_key.clone();
        assert_eq!(changed(7, |it| it.coin_key = coin_key), Err(CommitteeError::CoinKey));
    }
}

#[test]
fn settings_are_refused_just_past_their_limits() {
    type Set = fn(&mut Rules, u64);
    let limits: [(Set, u64, u64); 8] = [
        (|rules, to| rules.window = to as u8, 1, 0),
        (|rules, to| rules.window = to as u8, 8, 9),
        (|rules, to| rules.leader_views = to as u8, 3, 4),
        (|rules, to| rules.default_quota.batches_per_s = to as u32, 1, 0),
        (|rules, to| rules.default_quota.transactions_per_s = to, 1, 0),
        (|rules, to| rules.default_quota.bytes_per_s = to, 1000, 999),
        (|rules, to| rules.default_quota.unordered_bytes = to, 4_000_000, 3_999_999),
        (|rules, to| rules.default_quota.unordered_bytes = to, 100_000_000_000, 100_000_000_001),
    ];
    for (set, limit, past) in limits {
        assert_eq!(changed(4, |it| set(&mut it.rules, limit)), Ok(()));
        let refused = changed(4, |it| set(&mut it.rules, past));
        assert!(matches!(refused, Err(CommitteeError::Rule { .. })), "{past}: {refused:?}");
    }
    assert_eq!(changed(4, |it| it.members.truncate(3)), Err(CommitteeError::Size(3)));
}

#[test]
fn what_follows_from_the_settings_is_the_same_for_everybody() {
    let rules = Rules::for_size(16);
    assert_eq!([0, 1, 2, 3].map(|view| rules.has_leader(View(view))), [true, true, true, false]);
    assert_eq!(
        (rules.default_quota.batches_per_s, rules.default_quota.unordered_batches()),
        (40, 80)
    );
    assert_eq!(rules.default_quota.largest_batch(), MAX_BATCH_BYTES);
    let with = |unordered_bytes| Quota { unordered_bytes, ..rules.default_quota };
    assert_eq!(with(10_000_000).largest_batch(), 5_000_000);
    assert_eq!(with(5_000_000).largest_own_batch(), 2_500_000);
    assert_eq!(
        with(Quota::LEAST_UNORDERED_BYTES).largest_batch(),
        with(u64::MAX).largest_own_batch()
    );
}

#[test]
fn a_lane_has_its_own_rates_and_the_default_for_the_rest() {
    let (thresholds, usual) = (Thresholds::of(7), Rules::for_size(7));
    let mut rules = usual.clone();
    rules.default_quota.bytes_per_s = 1000;
    let before = rules.quotas_digest(thresholds);
    for (lane, bytes) in [(1, 5000), (4, 9000), (6, 2000)] {
        let rates = LaneRates { bytes_per_s: Some(bytes), ..LaneRates::default() };
        rules.lane_rates.insert(ValidatorId(lane), rates);
    }
    assert_eq!(rules.quota(ValidatorId(0)), rules.default_quota);
    assert_eq!(rules.quota(ValidatorId(1)), Quota { bytes_per_s: 5000, ..usual.default_quota });
    assert_eq!(rules.largest_quota(), rules.quota(ValidatorId(4)));
    assert_eq!(rules.sum_of_f_largest(thresholds, |quota| quota.bytes_per_s), 14_000);
    assert_ne!(rules.quotas_digest(thresholds), before);

    rules.lane_rates.get_mut(&ValidatorId(6)).unwrap().transactions_per_s = Some(0);
    let refusal = changed(7, |it| it.rules = rules.clone()).unwrap_err().to_string();
    assert_eq!(refusal, "`quota.transactions_per_s` of validator 6 must be 1 to 10^8");
}

#[test]
fn secrets_fit_only_their_own_committee_and_are_never_printed() {
    let (committee, secrets) =
        deal(4, Rules::for_size(4), &mut ChaCha20Rng::seed_from_u64(2)).unwrap();
    assert_eq!(Keyring::new(cluster(4, 1).0, &secrets[0]).err(), Some(KeyError::Stranger));
    let mixed = SecretKeys { coin: secrets[1].coin, ..secrets[0] };
    assert_eq!(Keyring::new(committee.into(), &mixed).err(), Some(KeyError::CoinShare));
    assert_eq!(format!("{mixed:?}"), "SecretKeys(hidden)");
}

/// 77a5a8b founded clusters with such hosts, and one member's would keep all from starting.
#[test]
fn a_host_may_have_any_letters_but_nothing_that_steers_a_terminal() {
    assert!(is_host_and_port("tidelog.zürich.example:7400"));
    for host in ["a\x1b[2K", "a\u{9b}2K", "a\u{202e}b", "a b", "a/b"] {
        assert!(!is_host_and_port(&format!("{host}:7400")), "{host:?}");
    }
}
