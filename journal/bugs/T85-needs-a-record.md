# T85: a later save took back work by hand from an old commit

See [T81](T81-fixes-that-need-a-record.md).
