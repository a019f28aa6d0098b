# T82: a laptop that 0.5.0 had revoked read on

See [T81](T81-fixes-that-need-a-record.md).
