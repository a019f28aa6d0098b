# T87: codes lost their zeros while an old wider type waited

See [T81](T81-fixes-that-need-a-record.md).
