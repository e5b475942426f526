//! Compiles the protobuf schema with protox, so that building needs no `protoc`.

use std::path::PathBuf;
use std::{env, fs};

const PROTO: &str = "../../proto";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed={PROTO}");
    let mut compiler = protox::Compiler::new([PROTO])?;
    compiler.include_source_info(true).open_file("tidelog/v1/tidelog.proto")?;
    let descriptors = PathBuf::from(env::var("OUT_DIR")?).join("descriptors.bin");
    fs::write(descriptors, compiler.encode_file_descriptor_set())?;
    tonic_prost_build::configure()
        .bytes(".")
        .btree_map(".")
        .type_attribute(".tidelog.v1.Status", "#[derive(serde::Serialize)]")
        .type_attribute(".tidelog.v1.ChannelTraffic", "#[derive(serde::Serialize)]")
        .type_attribute(".tidelog.v1.Overview", "#[derive(serde::Serialize)]")
        .type_attribute(".tidelog.v1.Member", "#[derive(serde::Serialize)]")
        .field_attribute(".tidelog.v1.Status.state", "#[serde(serialize_with = \"crate::named\")]")
        .compile_fds(compiler.file_descriptor_set())?;
    Ok(())
}
