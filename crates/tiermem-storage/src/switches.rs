//! The switches of an experiment: `LOG_SWITCHES=depth=2,lazy=10,thread=1,uring=1`.

/// Returns the value of the switch `name`.
pub fn get_switch(name: &str) -> Option<u64> {
    static SWITCHES: std::sync::LazyLock<Vec<(String, u64)>> = std::sync::LazyLock::new(|| {
        let text = std::env::var("LOG_SWITCHES").unwrap_or_default();
        let pairs = text.split(',').filter_map(|pair| pair.split_once('='));
        pairs.map(|(name, value)| (name.to_owned(), value.parse().unwrap_or(0))).collect()
    });
    SWITCHES.iter().find(|switch| switch.0 == name).map(|switch| switch.1)
}
