//! The fuzz test of the address syntax.

use crate::address::Address;

#[test]
fn fuzz_address() {
    tiermem_fuzz::fuzz_text(&["n", r"a\/b/c\\\n/\u{1F}/é"], |text| {
        let container = Address::parse_container(text);
        let Ok(address) = text.parse::<Address>() else { return false };
        assert_eq!(container.unwrap(), address);
        assert_eq!(address.to_string().parse::<Address>().unwrap(), address);
        true
    });
}
