//! The fuzz test of the configuration file.

use crate::Config;

#[test]
fn fuzz_configuration() {
    tiermem_fuzz::fuzz_text(&[Config::default().to_toml()], |text| {
        let Ok(config) = Config::parse(text) else { return false };
        assert_eq!(Config::parse(&config.to_toml()).unwrap(), config);
        true
    });
}
