//! A witness in a bucket that loses answers, hangs, throttles, or keeps versions (rule X18).

use std::{
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use tidelog_core::{Digest, NodeId};
use tidelog_store::{Archive, ArchiveKey, NoteTrouble, Owner, Witness};

use crate::s3_server::{Objects, Request, bucket_at, serve};

/// What the server does with a put in the place of serving it.
type Fault = Box<dyn FnOnce(&Objects, Request) + Send>;

/// A server whose next puts meet the faults that a test has queued.
struct Server {
    endpoint: String,
    objects: Arc<Objects>,
    faults: mpsc::Sender<Fault>,
}

impl Server {
    fn new() -> Self {
        let (objects, (faults, queued)) = (Arc::new(Objects::default()), mpsc::channel::<Fault>());
        let (served, queued) = (objects.clone(), Mutex::new(queued));
        let endpoint = serve(move |request| {
            let fault = (request.line().0 == "put").then(|| queued.lock().unwrap().try_recv().ok());
            match fault.flatten() {
                Some(fault) => fault(&served, request),
                None => served.serve(request),
            }
        });
        Self { endpoint, objects, faults }
    }

    fn next_put(&self, fault: impl FnOnce(&Objects, Request) + Send + 'static) {
        self.faults.send(Box::new(fault)).unwrap();
    }
}

/// The witness of a process that has just started, and has tried the server.
fn witness_at(endpoint: &str) -> Witness {
    let (bucket, cluster) = (bucket_at(endpoint), Digest::ZERO);
    let (owner, key) = (Owner { cluster, node: NodeId(0) }, ArchiveKey::derive(&[1; 32], cluster));
    bucket.require_conditions(owner).unwrap();
    let mut witness = Witness::in_archive(Arc::new(bucket), owner, key);
    witness.read::<u64>().unwrap();
    witness
}

fn note_at(endpoint: &str) -> Vec<u64> {
    witness_at(endpoint).read().unwrap()
}

#[test]
fn a_put_whose_answer_is_lost_or_that_fails_costs_no_write() {
    let server = Server::new();
    let mut witness = witness_at(&server.endpoint);
    let answers: [fn(Request); 4] = [
        drop,
        |it| it.answer(500, "<Error><Code>InternalError</Code></Error>"),
        |it| it.answer(400, "<Error><Code>RequestTimeout</Code></Error>"),
        |it| it.answer(200, "<html>a proxy's page</html>"),
    ];
    let cases = answers.into_iter().flat_map(|answer| [(answer, true), (answer, false)]);
    for (stamp, (answer, is_stored)) in (1_u64..).zip(cases) {
        server.next_put(move |objects, request| {
            is_stored.then(|| objects.store(&request));
            answer(request)
        });
        witness.write(&stamp).unwrap();
        assert_eq!(note_at(&server.endpoint), [stamp]);
    }
}

/// The next put would work, so a write that was repeated would never fail. A refusal that comes
/// after the put was given up reaches nobody, which is why several writes are tried.
#[test]
fn a_put_that_is_forbidden_fails_its_write_at_once() {
    for status in [401, 403] {
        let server = Server::new();
        let mut witness = witness_at(&server.endpoint);
        let failure = (1_u64..=10).find_map(|stamp| {
            server.next_put(move |_, request| request.answer(status, ""));
            witness.write(&stamp).err()
        });
        let failure = failure.expect("every forbidden put was repeated").to_string();
        assert!(failure.contains(&status.to_string()), "{failure}");
    }
}

#[test]
fn a_put_that_hangs_is_repeated_and_undoes_nothing_when_it_lands_late() {
    let (server, (hold, held)) = (Server::new(), mpsc::channel());
    let mut witness = witness_at(&server.endpoint);
    for stamp in [1_u64, 2] {
        let hold = hold.clone();
        server.next_put(move |_, request| hold.send(request).unwrap());
        witness.write(&stamp).unwrap();
    }
    witness.write(&3_u64).unwrap();
    held.iter().take(2).for_each(|late| server.objects.serve(late));
    witness.write(&4_u64).unwrap();
    assert_eq!(note_at(&server.endpoint), [4]);
}

/// A process that is resumed from a snapshot makes the same stamps as the original, for other votes.
#[test]
fn of_two_processes_that_write_the_same_stamp_only_one_succeeds() {
    let server = Server::new();
    witness_at(&server.endpoint).write(&1_u64).unwrap();
    for (stamp, is_answer_lost) in [(2_u64, false), (3, true)] {
        let [mut original, mut twin] = [(); 2].map(|()| witness_at(&server.endpoint));
        original.write(&stamp).unwrap();
        is_answer_lost.then(|| server.next_put(|_, request| drop(request)));
        let failure = twin.write(&stamp).unwrap_err().to_string();
        assert!(failure.contains("not the one that this process left"), "{failure}");
    }
}

#[test]
fn a_twin_whose_put_is_overtaken_does_not_take_the_other_note_for_its_own() {
    let server = Server::new();
    let [mut original, mut twin] = [(); 2].map(|()| witness_at(&server.endpoint));
    server.next_put(move |_, request| {
        original.write(&1_u64).unwrap();
        drop(request);
    });
    let failure = twin.write(&1_u64).unwrap_err().to_string();
    assert!(failure.contains("not the one that this process left"), "{failure}");
}

#[test]
fn a_limit_of_one_write_a_second_to_an_object_is_waited_out_and_named() {
    let (objects, last) = (Objects::default(), Mutex::new((String::new(), Instant::now())));
    let endpoint = serve(move |request| {
        let mut last = last.lock().unwrap();
        if let ("put", target) = request.line() {
            if target == last.0 && last.1.elapsed() < Duration::from_secs(1) {
                return request.answer(429, "<Error><Code>TooManyRequests</Code></Error>");
            }
            *last = (target.to_owned(), Instant::now());
        }
        objects.serve(request)
    });
    let (mut witness, mut stamp) = (witness_at(&endpoint), 0_u64);
    while witness.trouble() != Some(NoteTrouble::Throttled) {
        stamp += 1;
        assert!(stamp < 100, "the limit is never noticed");
        witness.write(&stamp).unwrap();
    }
    assert_eq!(witness.read::<u64>().unwrap(), [stamp]);
}

#[test]
fn a_bucket_that_keeps_versions_is_named_until_that_ends() {
    let server = Server::new();
    let mut witness = witness_at(&server.endpoint);
    for (stamp, version, trouble) in
        [(1_u64, "v1", Some(NoteTrouble::Versioned)), (2, "null", None)]
    {
        server.next_put(move |objects, request| {
            objects.store(&request);
            request.answer_with(200, &format!("etag: \"0\"\r\nx-amz-version-id: {version}"), "");
        });
        witness.write(&stamp).unwrap();
        assert_eq!(witness.trouble(), trouble);
    }
}

#[test]
fn a_write_gives_up_on_a_bucket_that_takes_no_put_and_says_why() {
    let server = Server::new();
    let mut witness = witness_at(&server.endpoint);
    for _ in 0..1000 {
        server.next_put(|_, it| it.answer(400, "<Error><Code>BadDigest</Code></Error>"));
    }
    let failure = witness.write(&1_u64).unwrap_err().to_string();
    assert!(failure.contains("BadDigest"), "{failure}");
}
