//! Generates the gRPC code without a system `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(
        [
            "memory.proto",
            "admin.proto",
            "access.proto",
            "pipeline.proto",
            "watch.proto",
            "signed_tokens.proto",
        ],
        ["proto"],
    )?;
    tonic_prost_build::configure()
        .bytes(".")
        .btree_map(".")
        .skip_debug([".tiermem.v1.CreateTokenResponse", ".tiermem.v1.SignTokenResponse"])
        .compile_fds(descriptors)?;
    Ok(())
}
