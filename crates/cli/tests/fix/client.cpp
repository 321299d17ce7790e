// A QuickFIX initiator. It sends each line of its input as a message, with | between the fields,
// and prints what it receives in the same form. It also prints any Reject that it sends.

#include <algorithm>
#include <iostream>
#include <quickfix/Application.h>
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>

static void print(const FIX::Message &message) {
  std::string text = message.toString() + "\n";
  std::replace(text.begin(), text.end(), '\001', '|');
  std::cout << text << std::flush;
}

static bool has_type(const FIX::Message &message, const char *type) {
  return message.getHeader().getField(FIX::FIELD::MsgType) == type;
}

struct Printer : FIX::NullApplication {
  void onLogon(const FIX::SessionID &) override { std::cout << "35=A|\n" << std::flush; }
  void fromApp(const FIX::Message &message, const FIX::SessionID &) noexcept override { print(message); }
  void fromAdmin(const FIX::Message &message, const FIX::SessionID &) noexcept override {
    if (has_type(message, "3")) print(message);
  }
  void toAdmin(FIX::Message &message, const FIX::SessionID &) override {
    if (has_type(message, "A")) message.setField(FIX::FIELD::Password, "open");
    if (has_type(message, "3")) print(message);
  }
};

int main(int, char **arguments) {
  FIX::SessionSettings settings(arguments[1]);
  FIX::SessionID session = *settings.getSessions().begin();
  FIX::DataDictionary dictionary(settings.get(session).getString("DataDictionary"));
  FIX::FileStoreFactory store(settings);
  Printer printer;
  FIX::SocketInitiator initiator(printer, store, settings);
  initiator.start();
  for (std::string line; std::getline(std::cin, line);) {
    std::string frame = "8=FIX.4.4|9=0|" + line + "|10=000|";
    std::replace(frame.begin(), frame.end(), '|', '\001');
    FIX::Message message(frame, dictionary, false);
    FIX::Session::sendToTarget(message, session);
  }
  initiator.stop();
}
