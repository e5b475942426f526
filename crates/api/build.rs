//! Compiles the protobuf schema with protox, so that building needs no `protoc`.

use std::path::PathBuf;
use std::{env, fs};

use protox::prost_reflect::prost_types::FileDescriptorSet;
use protox::prost_reflect::{DescriptorPool, FieldDescriptor, Kind, MessageDescriptor};

const PROTO: &str = "../../proto";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed={PROTO}");
    let mut compiler = protox::Compiler::new([PROTO])?;
    compiler.include_source_info(true).open_file("tidelog/v1/tidelog.proto")?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out.join("descriptors.bin"), compiler.encode_file_descriptor_set())?;
    fs::write(out.join("footprints.rs"), footprints(compiler.file_descriptor_set())?)?;
    tonic_prost_build::configure()
        .codec_path("crate::footprint::BoundedCodec")
        .bytes(".")
        .btree_map(".")
        .type_attribute(".tidelog.v1.Status", "#[derive(serde::Serialize)]")
        .type_attribute(".tidelog.v1.ChannelTraffic", "#[derive(serde::Serialize)]")
        .type_attribute(".tidelog.v1.Overview", "#[derive(serde::Serialize)]")
        .type_attribute(".tidelog.v1.Member", "#[derive(serde::Serialize)]")
        .field_attribute(".tidelog.v1.Status.state", "#[serde(serialize_with = \"crate::named\")]")
        .field_attribute(
            ".tidelog.v1.Status.membership",
            "#[serde(serialize_with = \"crate::handovers::named\")]",
        )
        .field_attribute(".tidelog.v1.Status.mirrors_signature", "#[serde(skip)]")
        .field_attribute(".tidelog.v1.Status.mirrors_time_ms", "#[serde(skip)]")
        .field_attribute(".tidelog.v1.Member.signing_key", "#[serde(skip)]")
        .compile_fds(compiler.file_descriptor_set())?;
    Ok(())
}

/// An implementation of `Footprint` for each message, so that no new field can be forgotten.
fn footprints(schema: FileDescriptorSet) -> Result<String, Box<dyn std::error::Error>> {
    let pool = DescriptorPool::from_file_descriptor_set(schema)?;
    let implement = |message: MessageDescriptor| {
        let arms: String = message.fields().filter_map(|field| footprint_arm(&field)).collect();
        format!(
            "impl Footprint for {} {{ fn of_field(number: u32, value: &[u8]) -> Option<usize> {{\n\
             Some(match number {{\n{arms}_ => 0 }}) }} }}\n",
            rust_name(&message)
        )
    };
    Ok(pool.all_messages().filter(|it| !it.is_map_entry()).map(implement).collect())
}

/// What one occurrence of `field` allocates, unless that is nothing.
fn footprint_arm(field: &FieldDescriptor) -> Option<String> {
    let cost = match (field.kind(), field.is_list()) {
        _ if field.is_map() => "MAP_ENTRY_BYTES + value.len()".into(),
        (Kind::Message(it), true) => {
            format!("size_of::<{0}>() + {0}::footprint(value)?", rust_name(&it))
        }
        (Kind::Message(it), false) => format!("{}::footprint(value)?", rust_name(&it)),
        (Kind::Bytes | Kind::String, true) => "size_of::<Bytes>()".into(),
        (Kind::String, false) => "value.len()".into(),
        // Packed numbers take at least a byte each.
        (_, true) => "size_of::<u64>() * value.len().max(1)".into(),
        (_, false) => return None,
    };
    Some(format!("{} => {cost},\n", field.number()))
}

fn rust_name(message: &MessageDescriptor) -> String {
    let module = message.parent_message().map(|it| format!("{}::", it.name().to_lowercase()));
    format!("crate::{}{}", module.unwrap_or_default(), message.name())
}
