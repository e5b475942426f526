//! Buckets that were set up wrongly, that are slow, or that lack some of what Amazon's have.

use std::{
    io::Write,
    iter,
    net::TcpListener,
    sync::{
        Arc, Barrier,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use tidelog_core::{Digest, NodeId, Peer, Slot, ValidatorId};
use tidelog_store::{
    Archive, ArchiveKey, BucketArchive, Lineage, Maintenance, MemoryDisk, Owner, Settings, Site,
    Store, Witness,
};

use crate::{
    history::{History, settings},
    machine::scrub_and_move,
    s3_server::{NO_SUCH_KEY, Objects, bucket_at, bucket_with, listing, serve},
};

#[test]
fn a_long_folder_is_not_listed_again_for_each_upload() {
    let (objects, listings) = (Objects::default(), Arc::new(AtomicUsize::new(0)));
    let counted = listings.clone();
    let endpoint = serve(move |request| {
        let target = request.line().1;
        counted.fetch_add((target.contains("list-type") && target.contains("log")).into(), SeqCst);
        objects.serve(request);
    });
    let history = History::of(150, 20_000);
    let settings = Settings { log_budget: Some(100_000), segment_bytes: 10_000, ..settings() };
    let (disk, bucket) = (Arc::new(MemoryDisk::new(0)), Arc::new(bucket_at(&endpoint)));
    let store = Store::open(disk, bucket, settings).unwrap().0;
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    let listings_for = |slots| {
        let before = listings.load(SeqCst);
        store.log().append(&history.entries(slots)).unwrap();
        while store.maintain(Maintenance::Archive).unwrap() {}
        listings.load(SeqCst) - before
    };
    assert!(listings_for(0..200) > 100);
    assert!(listings_for(200..300) < 20 && store.log().thinned_below() > Slot(290));
}

#[test]
fn a_bucket_with_object_lock_gets_the_checksum_that_it_demands() {
    let objects = Objects::default();
    let bucket = bucket_at(&serve(move |request| {
        // The MD5 of "abc", in base64 and lower case.
        let checksum = request.header("content-md5").map(str::to_lowercase);
        if request.line().0 == "put" && checksum.as_deref() != Some("kafqmdzst7dwlj99kof/cg==") {
            return request.answer(400, "<Error><Code>InvalidRequest</Code></Error>");
        }
        objects.serve(request);
    }));
    bucket.put("log/one", "abc".into()).unwrap();
    assert_eq!(bucket.get("log/one").unwrap().unwrap(), "abc");
}

#[test]
fn a_mirror_puts_its_packs_and_reads_them_back_four_at_a_time() {
    let (objects, four) = (Objects::default(), Barrier::new(4));
    let (puts, gets) = (AtomicUsize::new(0), Arc::new(AtomicUsize::new(0)));
    let read_back = gets.clone();
    let endpoint = serve(move |request| {
        let (method, target) = request.line();
        let count = if method == "put" { &puts } else { &*gets };
        // The first four of each kind are answered only once all of them have come.
        if target.contains("/tidelog/log/") && count.fetch_add(1, SeqCst) < 4 {
            four.wait();
        }
        objects.serve(request);
    });
    let (me, node, history) = (Peer::Mirror(NodeId(9)), NodeId(9), History::of(13, 1_000_000));
    let settings = Settings { me, node, segment_bytes: 16_000_000, ..settings() };
    let disk = Arc::new(MemoryDisk::new(0));
    let open = |it| Store::open(disk.clone(), Arc::new(bucket_at(&endpoint)), it).unwrap().0;
    let store = open(Settings { log_budget: None, ..settings });
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    store.log().append(&history.entries(0..26)).unwrap();
    drop(store);
    let store = open(Settings { log_budget: Some(20_000_000), ..settings });
    scrub_and_move(&store).unwrap();
    assert!(store.log().thinned_below() > Slot(12) && read_back.load(SeqCst) >= 4);
    assert_eq!(store.health().archive_alarm, None);
}

/// A server that refuses the calls for packs of the log for which `refuses` says so, given their
/// method. The client does not repeat a call that is refused with this status.
fn refusing_server(
    refuses: impl Fn(&str) -> bool + Send + Sync + 'static,
) -> (String, Arc<Objects>) {
    let server = Arc::new(Objects::default());
    let objects = server.clone();
    let endpoint = serve(move |request| {
        let (method, target) = request.line();
        match target.contains("/tidelog/log/") && refuses(method) {
            true => request.answer(403, ""),
            false => objects.serve(request),
        }
    });
    (endpoint, server)
}

/// Refuses a call of the `limited` method while so many others are under way.
fn beyond(most: usize, limited: &'static str) -> impl Fn(&str) -> bool {
    let busy = AtomicUsize::new(0);
    move |method| {
        if method != limited {
            return false;
        }
        let is_refused = busy.fetch_add(1, SeqCst) >= most;
        if !is_refused {
            thread::sleep(Duration::from_millis(50));
        }
        busy.fetch_sub(1, SeqCst);
        is_refused
    }
}

fn mirror_at(endpoint: &str, disk: &Arc<MemoryDisk>, settings: Settings) -> Store {
    let settings = Settings { me: Peer::Mirror(NodeId(9)), node: NodeId(9), ..settings };
    Store::open(disk.clone(), Arc::new(bucket_at(endpoint)), settings).unwrap().0
}

/// The last slot of each pack of the log.
fn pack_ends(objects: &Objects) -> Vec<u64> {
    let packs = objects.all().into_keys().filter(|key| key.contains("/log/"));
    packs.map(|key| key.split(['-', '.']).nth(1).unwrap().parse().unwrap()).collect()
}

/// Maintains the `store` until it `is_done`, and says whether 20 tries to copy were enough.
fn maintain_until(store: &Store, is_done: impl Fn() -> bool) -> bool {
    (0..1000).any(|_| {
        _ = scrub_and_move(store);
        _ = store.maintain(Maintenance::UnreadablePacks);
        is_done()
    })
}

/// Whether a mirror copies 20 slots, each in a segment of its own, to a server that `refuses` some.
fn copies_a_backlog(refuses: impl Fn(&str) -> bool + Send + Sync + 'static) -> bool {
    let ((endpoint, objects), history) = (refusing_server(refuses), History::of(10, 20_000));
    let settings = Settings { log_budget: None, segment_bytes: 16_000, ..settings() };
    let store = mirror_at(&endpoint, &Arc::new(MemoryDisk::new(0)), settings);
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    (0..20).for_each(|slot| store.log().append(&history.entries(slot..slot + 1)).unwrap());
    maintain_until(&store, || pack_ends(&objects).into_iter().eq(0..20))
}

#[test]
fn a_mirror_catches_up_with_a_bucket_that_takes_fewer_puts_at_once() {
    for most in 1..4 {
        assert!(copies_a_backlog(beyond(most, "put")), "{most} at once");
    }
}

#[test]
fn a_mirror_keeps_the_packs_that_it_put_before_one_failed() {
    let puts = AtomicUsize::new(0);
    assert!(copies_a_backlog(move |method| method == "put" && puts.fetch_add(1, SeqCst) % 5 == 4));
}

#[test]
fn a_bucket_that_takes_one_read_at_a_time_gets_few_second_copies() {
    let ((endpoint, objects), history) =
        (refusing_server(beyond(1, "get")), History::of(12, 20_000));
    let disk = Arc::new(MemoryDisk::new(0));
    let settings = Settings { log_budget: None, segment_bytes: 100_000, ..settings() };
    let store = mirror_at(&endpoint, &disk, settings);
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    for slot in 0..24 {
        store.log().append(&history.entries(slot..slot + 1)).unwrap();
        assert!(maintain_until(&store, || pack_ends(&objects).contains(&slot)));
    }
    drop(store);
    let store = mirror_at(&endpoint, &disk, Settings { log_budget: Some(200_000), ..settings });
    assert!(maintain_until(&store, || store.log().thinned_below() >= Slot(14)));
    let ends = pack_ends(&objects);
    assert!(ends.len() <= 24 + 3, "{ends:?}");
}

#[test]
fn of_two_validators_that_find_a_prefix_empty_only_one_gets_it() {
    let (server, two_puts) = (Arc::new(Objects::default()), Barrier::new(2));
    let objects = server.clone();
    let endpoint = serve(move |request| {
        // Each has then found the prefix empty before either has claimed it.
        if request.line().0 == "put" {
            two_puts.wait();
        }
        objects.serve(request);
    });
    let claim = |me| {
        let bucket = Arc::new(bucket_at(&endpoint));
        let settings = Settings { me: ValidatorId(me).into(), node: NodeId(me), ..settings() };
        let (store, _) = Store::open(Arc::new(MemoryDisk::new(0)), bucket, settings).unwrap();
        store.claim_archive().map_err(|refusal| refusal.to_string())
    };
    let claims = thread::scope(|scope| {
        [0, 1].map(|me| scope.spawn(move || claim(me))).map(|claim| claim.join().unwrap())
    });
    let winner = claims.iter().position(Result::is_ok).unwrap();
    let refusal = claims[1 - winner].as_ref().unwrap_err();
    assert!(refusal.contains(&format!("it belongs to node {winner}")), "{refusal}");
    assert_eq!(*server.puts.lock().unwrap(), 1, "the name of the owner was overwritten");
}

#[test]
fn an_endpoint_without_tls_is_refused_unless_that_is_allowed() {
    let refused = bucket_with("http://127.0.0.1:9", &[], &[("allow_http", "false")]);
    let refusal = refused.err().unwrap().to_string();
    assert!(refusal.contains(r#"allow_http = "true""#), "{refusal}");
}

#[test]
fn a_request_that_fails_says_why() {
    // It never answers, though the kernel accepts connections for it.
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", server.local_addr().unwrap());
    let bucket = bucket_with(&endpoint, &[], &[("timeout", "10ms")]).unwrap();
    let failure = bucket.get("owner").unwrap_err().to_string();
    assert!(failure.contains("timed out"), "{failure}");
}

/// The credential of the request that `bucket` sends to a new server, and its session token.
fn signature(bucket: impl FnOnce(&str) -> BucketArchive) -> (String, Option<String>) {
    let (send, sent) = mpsc::channel();
    let endpoint = serve(move |request| {
        let header = |name| request.header(name).map(String::from);
        send.send((header("authorization").unwrap(), header("x-amz-security-token"))).unwrap();
        request.answer(404, NO_SUCH_KEY);
    });
    assert_eq!(bucket(&endpoint).get("owner").unwrap(), None);
    sent.try_recv().unwrap()
}

#[test]
fn no_variable_overrides_an_option_under_another_name() {
    let elsewhere = serve(|request| request.answer(403, "the variable's endpoint was used"));
    let variables = [
        ("AWS_ENDPOINT_URL_S3", &*elsewhere),
        ("AWS_ENDPOINT_URL", &*elsewhere),
        ("AWS_REGION", "variable"),
        ("AWS_SESSION_TOKEN", "of another key"),
        ("AWS_SKIP_SIGNATURE", "true"),
    ];
    let options = [("default_region", "option"), ("timeout", "300s")];
    let (credential, token) = signature(|it| bucket_with(it, &variables, &options).unwrap());
    assert!(credential.contains("/option/s3/") && token.is_none(), "{credential} {token:?}");
}

#[test]
fn variables_complete_the_options_unless_they_are_empty() {
    let (credential, token) = signature(|endpoint| {
        let variables = [
            ("AWS_ENDPOINT_URL", endpoint),
            ("AWS_ENDPOINT_URL_S3", ""),
            ("AWS_REGION", "variable"),
            ("AWS_SECRET_ACCESS_KEY", "test"),
            ("AWS_SESSION_TOKEN", ""),
        ];
        let variables = variables.map(|(name, value)| (name.to_owned(), value.to_owned()));
        let options = [("allow_http", "true"), ("access_key_id", "option")];
        BucketArchive::with_variables("s3://acme", variables, options).unwrap()
    });
    assert!(
        credential.contains("=option/") && credential.contains("/variable/s3/"),
        "{credential}"
    );
    assert_eq!(token, None);
}

#[test]
fn a_server_needs_no_conditional_puts() {
    let objects = Objects::default();
    let bucket = bucket_at(&serve(move |request| match request.header("if-none-match") {
        Some(_) => request.answer(501, "<Error><Code>NotImplemented</Code></Error>"),
        None => objects.serve(request),
    }));
    for content in ["first", "second"] {
        bucket.put_if_absent("owner", content.into()).unwrap();
        assert_eq!(bucket.get("owner").unwrap(), Some("first".into()));
    }
}

#[test]
fn a_replacement_that_lands_late_undoes_no_later_one() {
    let (objects, (hold, held)) = (Arc::new(Objects::default()), mpsc::channel());
    let server = objects.clone();
    let endpoint = serve(move |mut request| match &*request.body {
        // A proxy gives up on the put, which the server still has.
        b"late" => {
            request.begin_answer(504, "server: proxy", 0);
            hold.send(request).unwrap();
        }
        _ => server.serve(request),
    });
    let (bucket, mut old) = (bucket_at(&endpoint), None);
    for new in ["first", "second"].map(Bytes::from) {
        // A put that follows a failure cannot go by the version of the one before it.
        for _ in 0..2 {
            bucket.replace("note", old.as_ref(), "late".into()).unwrap_err();
        }
        assert!(bucket.replace("note", old.as_ref(), new.clone()).unwrap());
        iter::once(held.recv().unwrap()).chain(held.try_iter()).for_each(|it| objects.serve(it));
        old = Some(new);
        assert_eq!(bucket.get("note").unwrap(), old);
    }
}

#[test]
fn a_lineage_that_lands_late_undoes_no_later_one() {
    let (objects, (hold, held)) = (Arc::new(Objects::default()), mpsc::channel());
    let server = objects.clone();
    let endpoint = serve(move |mut request| {
        // A proxy gives up on each put of one without former witnesses, which the server still has.
        if request.line().0 == "put" && !String::from_utf8_lossy(&request.body).contains("/mnt") {
            request.begin_answer(504, "server: proxy", 0);
            return hold.send(request).unwrap();
        }
        server.serve(request);
    });
    let start = || {
        let (owner, key) = (
            Owner { cluster: Digest::ZERO, node: NodeId(0) },
            ArchiveKey::derive(&[1; 32], Digest::ZERO),
        );
        let mut witness = Witness::in_archive(Arc::new(bucket_at(&endpoint)), owner, key);
        (witness.read_lineage().unwrap(), witness)
    };
    let after = |folder: &str| Lineage {
        former: [Site::Folder(folder.into())].into(),
        ..Lineage::default()
    };
    start().1.write_lineage(&after("/mnt/a")).unwrap();
    // The same folder may have been its witness again meanwhile.
    for folder in ["/mnt/b", "/mnt/b"] {
        start().1.write_lineage(&Lineage::default()).unwrap_err();
        start().1.write_lineage(&after(folder)).unwrap();
        iter::once(held.recv().unwrap()).chain(held.try_iter()).for_each(|it| objects.serve(it));
        assert_eq!(start().0, Some(after(folder)));
    }
}

#[test]
fn a_server_that_ignores_if_match_for_missing_objects_fails_every_trial_until_it_is_mended() {
    let (objects, is_mended) = (Arc::new(Objects::default()), Arc::new(AtomicBool::new(false)));
    let (server, keeps_them) = (objects.clone(), is_mended.clone());
    let endpoint = serve(move |request| match keeps_them.load(SeqCst) || server.has(&request) {
        true => server.serve(request),
        false => server.serve(request.without("if-match")),
    });
    // The object that the first trial has left behind does not let the second pass.
    for bucket in [bucket_at(&endpoint), bucket_at(&endpoint)] {
        let failure = bucket.require_conditions(settings().owner()).unwrap_err().to_string();
        assert!(failure.contains("ignores If-Match for a missing object"), "{failure}");
        let puts = *objects.puts.lock().unwrap();
        bucket.require_conditions(settings().owner()).unwrap_err();
        assert_eq!(*objects.puts.lock().unwrap(), puts, "each retry leaves another object");
    }
    is_mended.store(true, SeqCst);
    bucket_at(&endpoint).require_conditions(settings().owner()).unwrap();
}

#[test]
fn a_page_or_an_outage_from_any_request_of_a_trial_on_leaves_no_verdict() {
    for (first, status) in (0..14).flat_map(|it| [(it, 200), (it, 403)]) {
        let (objects, left) = (Objects::default(), Arc::new(AtomicUsize::new(first)));
        let sound = left.clone();
        let bucket = bucket_at(&serve(move |request| {
            match sound.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1)) {
                Ok(_) => objects.serve(request),
                Err(_) => request.answer(status, "<html>Back soon</html>"),
            }
        }));
        _ = bucket.require_conditions(settings().owner());
        left.store(usize::MAX, SeqCst);
        bucket.require_conditions(settings().owner()).unwrap();
    }
}

#[test]
fn a_server_that_has_passed_the_trial_fails_it_once_it_is_replaced_by_a_wrong_one() {
    let (objects, is_replaced) = (Objects::default(), Arc::new(AtomicBool::new(false)));
    let ignores = is_replaced.clone();
    let bucket = bucket_at(&serve(move |request| match ignores.load(SeqCst) {
        true => objects.serve(request.without("if-match")),
        false => objects.serve(request),
    }));
    bucket.require_conditions(settings().owner()).unwrap();
    is_replaced.store(true, SeqCst);
    bucket.require_conditions(settings().owner()).unwrap_err();
}

#[test]
fn validators_that_share_a_prefix_pass_their_trials_at_the_same_time() {
    let objects = parking_lot::Mutex::new(Objects::default());
    let endpoint = &serve(move |request| objects.lock().serve(request));
    thread::scope(|scope| {
        for node in (0..4).map(NodeId) {
            let (bucket, owner) = (bucket_at(endpoint), Owner { cluster: Digest::ZERO, node });
            scope.spawn(move || (0..10).for_each(|_| bucket.require_conditions(owner).unwrap()));
        }
    });
}

#[test]
fn a_server_that_stores_a_put_which_it_refuses_fails_the_trial() {
    for header in ["if-match", "if-none-match"] {
        let objects = Objects::default();
        let bucket = bucket_at(&serve(move |request| {
            if request.header(header).is_some() && !objects.would_take(&request) {
                objects.store(&request);
                return request.answer(412, "");
            }
            objects.serve(request)
        }));
        let failure = bucket.require_conditions(settings().owner()).unwrap_err().to_string();
        assert!(failure.to_lowercase().contains(&format!("ignores {header}")), "{failure}");
    }
}

#[test]
fn a_server_that_ignores_or_refuses_conditions_replaces_objects_but_is_found_out() {
    for (header, refusal) in ["if-match", "if-none-match"]
        .into_iter()
        .flat_map(|header| [None, Some(412), Some(501)].map(|refusal| (header, refusal)))
    {
        let objects = Objects::default();
        let bucket = bucket_at(&serve(move |request| match request.header(header).and(refusal) {
            Some(status) => request.answer(status, "<Error><Code>Refused</Code></Error>"),
            None => objects.serve(request.without(header)),
        }));
        assert!(bucket.replace("note", None, "first".into()).unwrap());
        assert!(bucket.replace("note", Some(&"first".into()), "second".into()).unwrap());
        assert!(!bucket.replace("note", Some(&"first".into()), "third".into()).unwrap());
        let failure = bucket.require_conditions(settings().owner()).unwrap_err().to_string();
        assert!(failure.contains("`witness.folder`"), "{header} {refusal:?}: {failure}");
    }
    let objects = Objects::default();
    let endpoint = serve(move |request| objects.serve(request));
    (0..2).for_each(|_| bucket_at(&endpoint).require_conditions(settings().owner()).unwrap());
}

#[test]
fn a_bucket_that_is_missing_is_not_taken_for_an_empty_one() {
    let endpoint = serve(|request| request.answer(404, "<Error><Code>NoSuchBucket</Code></Error>"));
    let failure = bucket_at(&endpoint).get("owner").unwrap_err().to_string();
    assert!(failure.contains("NoSuchBucket"), "{failure}");
}

#[test]
fn an_error_quotes_the_code_of_an_answer_and_no_credential_that_it_echoes() {
    let of_s3 = "<Error><Code>ExpiredToken</Code><Message>hunter2 has expired</Message>\
                 <Token-0>hunter2</Token-0><Region>eu-west-1</Region></Error>";
    for status in [400, 403, 404, 500] {
        for page in [of_s3, "<html><Code>x-amz-security-token: hunter2</Code></html>"] {
            let bucket = bucket_at(&serve(move |request| request.answer(status, page)));
            let put = bucket.put("owner", Bytes::new());
            for failure in [put, bucket.get("owner").map(drop), bucket.list("log").map(drop)] {
                let text = failure.unwrap_err().to_string();
                assert!(
                    text.contains(&format!(" {status} ")) && !text.contains("hunter2"),
                    "{text}"
                );
                let is_explained = text.contains("ExpiredToken") && text.contains("eu-west-1");
                assert_eq!(is_explained, page == of_s3, "{text}");
            }
        }
    }
}

#[test]
fn a_folder_is_not_listed_inside_itself() {
    let object = |key| {
        let rest = "<Size>0</Size><LastModified>2027-01-01T00:00:00Z</LastModified>";
        format!("<Contents><Key>tidelog/{key}</Key>{rest}</Contents>")
    };
    let folder = "<CommonPrefixes><Prefix>tidelog/log/000000/</Prefix></CommonPrefixes>";
    let objects = ["log/", "log/000000/"].map(object).concat();
    let listing = format!("<ListBucketResult>{objects}{folder}</ListBucketResult>");
    let bucket = bucket_at(&serve(move |request| request.answer(200, &listing)));
    assert_eq!(bucket.list("log").unwrap(), ["000000"]);
}

/// The library's own limit is 30 s for any transfer.
#[test]
fn a_transfer_may_take_over_30_s_and_a_silence_may_not() {
    const SECONDS: usize = 32;
    let bucket = bucket_at(&serve(|mut request| match request.line() {
        (_, "/acme/tidelog/silent") => loop {
            thread::park();
        },
        ("put", _) => {
            thread::sleep(Duration::from_secs(SECONDS as u64));
            request.confirm();
        }
        (_, target) if target.contains("list-type") => {
            request.answer(200, listing([("tidelog/pack", SECONDS)]));
        }
        _ => {
            request.begin_answer(200, "content-type: binary/octet-stream", SECONDS);
            for _ in 0..SECONDS {
                thread::sleep(Duration::from_secs(1));
                request.stream.write_all(&[7]).unwrap();
            }
        }
    }));
    let timed_out =
        |error: std::io::Error| assert!(error.to_string().contains("timed out"), "{error}");
    thread::scope(|scope| {
        scope.spawn(|| bucket.put("pack", vec![7; 4_000_000].into()).unwrap());
        scope.spawn(|| assert_eq!(bucket.get("pack").unwrap().unwrap(), [7; SECONDS][..]));
        scope.spawn(|| timed_out(bucket.get("silent").unwrap_err()));
        scope.spawn(|| timed_out(bucket.put("silent", "small".into()).unwrap_err()));
    });
}

#[test]
fn a_pack_that_hangs_is_given_up_sooner_at_a_bucket_that_has_been_fast() {
    let bucket = bucket_at(&serve(|request| match request.line() {
        (_, "/acme/tidelog/hangs") => loop {
            thread::park();
        },
        _ => request.confirm(),
    }));
    bucket.put("passes", vec![7; 4_000_000].into()).unwrap();
    let failure = bucket.put("hangs", vec![7; 4_000_000].into()).unwrap_err().to_string();
    assert!(failure.contains("timed out after") && !failure.contains("280s"), "{failure}");
}
