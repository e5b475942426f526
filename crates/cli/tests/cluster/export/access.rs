//! TLS, passwords and rights.

use std::fs;
use std::process::Command;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use super::database;
use super::postgres::Postgres;
use crate::harness::Cluster;

type Authority = CertifiedIssuer<'static, KeyPair>;

fn authority() -> Authority {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    Authority::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

/// A certificate and its key, in one text.
fn identity(name: &str, authority: &Authority) -> String {
    let (mut params, key) =
        (CertificateParams::new([name.into()]).unwrap(), KeyPair::generate().unwrap());
    params.distinguished_name.push(DnType::CommonName, name);
    params.signed_by(&key, authority).unwrap().pem() + &key.serialize_pem()
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn it_verifies_the_server_and_takes_no_password_from_the_command_line() {
    let cluster = Cluster::running(4);
    let (port, ours) = (cluster.spare_port(), authority());
    let mut postgres = Postgres::created(port);
    postgres.write("server.pem", &identity("localhost", &ours));
    postgres.write("ca.pem", &ours.pem());
    postgres.write(
        "pg_hba.conf",
        "local all all trust\nhostssl all clerk all scram-sha-256\nhostssl all robot all cert\n",
    );
    postgres.configure(
        "ssl = on\nssl_cert_file = 'server.pem'\nssl_key_file = 'server.pem'\nssl_ca_file = 'ca.pem'",
    );
    postgres.start();
    postgres.query("CREATE USER clerk PASSWORD 'sesame'; CREATE USER robot; GRANT CREATE ON SCHEMA public TO clerk");
    let files = [
        ("ours.pem", ours.pem()),
        ("theirs.pem", authority().pem()),
        ("robot.pem", identity("robot", &ours)),
        ("right", "sesame\n".into()),
        ("wrong", "barley\n".into()),
    ];
    files.iter().for_each(|(name, text)| fs::write(cluster.path(name), text).unwrap());

    let as_clerk = format!("--database=postgresql://clerk@localhost:{port}/postgres");
    let secrets = ["--database-ca=ours.pem", "--database-password-file=right"];
    cluster.ok(&[&["export-tables", "create", &as_clerk], &secrets[..]].concat());

    let run = |who: &str, flags: &str, variables: &[(&str, &str)]| {
        let mut command = cluster.command(&["export"]);
        if !who.is_empty() {
            command.args(["--database", &format!("postgresql://{who}:{port}/postgres")]);
        }
        let output =
            command.args(flags.split(' ')).envs(variables.iter().copied()).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!said.contains("sesame"), "it shows the password: {said}");
        said
    };
    // With --follow, a refusal that is taken for a passing failure would never end.
    for (who, flags, outcome) in [
        ("clerk@localhost", "--database-ca ours.pem --database-password-file right", "exported 0"),
        (
            "clerk@localhost",
            "--follow --database-ca ours.pem --database-password-file wrong",
            "check the user",
        ),
        ("clerk@localhost", "--follow --database-ca ours.pem", "password missing"),
        (
            "clerk@localhost",
            "--follow --database-ca ours.pem --database-password-file none",
            "cannot read the file of --database-password-file",
        ),
        ("clerk:sesame@localhost", "--follow --database-ca ours.pem", "on the command line"),
        (
            "clerk@localhost",
            "--follow --database-ca theirs.pem --database-password-file right",
            "invalid peer certificate",
        ),
        (
            "clerk@127.0.0.1",
            "--follow --database-ca ours.pem --database-password-file right",
            "not valid for name",
        ),
        (
            "robot@localhost",
            "--follow --database-ca ours.pem --database-identity robot.pem",
            "grant the rights",
        ),
    ] {
        let said = run(who, flags, &[]);
        assert!(said.contains(outcome), "{who} {flags}: {said}");
    }

    postgres.query(
        "GRANT INSERT ON tidelog TO robot; GRANT SELECT, UPDATE ON tidelog_position TO robot",
    );
    cluster.submit(1, "pay alice 10");
    let said = run("robot@localhost", "--database-ca ours.pem --database-identity robot.pem", &[]);
    assert!(said.contains("exported 1"), "{said}");

    let ca = ("PGSSLROOTCERT", "ours.pem");
    assert!(
        run("clerk@localhost", "--node 1", &[ca, ("PGPASSWORD", "sesame")]).contains("exported 0")
    );
    let address =
        format!("postgresql://clerk:sesame@localhost:{port}/postgres?sslmode=verify-full");
    assert!(run("", "--node 1", &[ca, ("TIDELOG_DATABASE", &address)]).contains("exported 0"));
    assert!(run("", "--help", &[("TIDELOG_DATABASE", &address)]).contains("--database"));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_server_that_is_not_named_as_local_must_have_tls_unless_the_address_says_otherwise() {
    let cluster = Cluster::running(4);
    let _postgres = database(&cluster);
    let address =
        format!("host=db.example hostaddr=127.0.0.1 user=postgres port={}", cluster.spare_port());
    let refusal = cluster.refusal(&["export", "--follow", "--database", &address]);
    assert!(
        refusal.contains("does not support TLS") && refusal.contains("sslmode=disable"),
        "{refusal}"
    );
    cluster.ok(&["export", "--database", &format!("{address} sslmode=disable")]);
    let unbound = format!("{address} sslmode=disable channel_binding=require");
    let refusal = cluster.refusal(&["export", "--database", &unbound]);
    assert!(refusal.contains("remedy: channel_binding=require needs"), "{refusal}");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn channel_binding_works_with_a_certificate_that_is_signed_with_sha_512() {
    assert_bound("-newkey ec -pkeyopt ec_paramgen_curve:P-384 -sha512");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn channel_binding_works_with_either_padding_of_rsa() {
    assert_bound("-newkey rsa:2048 -sha256");
    assert_bound(
        "-newkey rsa:2048 -sha384 -sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:digest",
    );
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn channel_binding_works_with_a_key_on_p_521() {
    assert_bound("-newkey ec -pkeyopt ec_paramgen_curve:P-521 -sha512");
}

#[test]
#[should_panic(expected = "known issue")]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_certificate_that_is_signed_with_rsa_pss_and_the_longest_salt_is_accepted() {
    let options = "-newkey rsa:2048 -sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:max";
    let Err(said) = export_bound(options) else { return };
    assert!(said.contains("certificates of a kind that"), "{said}");
    panic!("known issue: {said}");
}

fn assert_bound(options: &str) {
    export_bound(options).unwrap();
}

/// Exports with `channel_binding=require` to a server whose certificate `openssl` makes with these `options`.
fn export_bound(options: &str) -> Result<(), String> {
    let cluster = Cluster::running(4);
    let certify = format!(
        "req -x509 -nodes -keyout key.pem -out ca.pem -subj /CN=localhost -addext subjectAltName=DNS:localhost \
         -addext basicConstraints=critical,CA:FALSE {options}"
    );
    let made =
        Command::new("openssl").args(certify.split(' ')).current_dir(cluster.path("")).output();
    assert!(made.unwrap().status.success());
    let pems = ["ca.pem", "key.pem"].map(|it| fs::read_to_string(cluster.path(it)).unwrap());
    let mut postgres = Postgres::created(cluster.spare_port());
    postgres.write("server.pem", &pems.concat());
    postgres.write("pg_hba.conf", "local all all trust\nhostssl all all all scram-sha-256\n");
    postgres.configure("ssl = on\nssl_cert_file = 'server.pem'\nssl_key_file = 'server.pem'");
    postgres.start();
    postgres.query("ALTER USER postgres PASSWORD 'sesame'");
    let address = format!(
        "host=localhost port={} user=postgres channel_binding=require",
        cluster.spare_port()
    );
    [&["export-tables", "create"][..], &["export"]].into_iter().try_for_each(|step| {
        let mut command = cluster.command(step);
        command.args(["--database", &address, "--database-ca", "ca.pem"]);
        let output = command.env("PGPASSWORD", "sesame").output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into())
    })
}
